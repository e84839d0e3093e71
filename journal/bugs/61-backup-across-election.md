# A backup that spanned an election was unusable

**Found by.** The model tester `scheduler`.

**Symptom.** The restored replica panicked, or stayed a candidate.

**Cause.** Its vote was older than its snapshot's term.

**Fix.** A start raises the vote to the term of the last entry.

**Tests.** `a_snapshot_of_a_later_term_than_the_log_raises_the_vote`, `backup_across_election_is_unusable.py`.
