# Bug G8: one slow voter prevents an election

**Found by.** The model tester `check-repairs`. Commit 7ae4301 has it too.

**Symptom.** One follower's syncs take 2.5 s, and the leader is killed. There is no leader within 60 s.

**Cause.** `is_election_pending` knows only the candidate's disk, so a fast candidate starts each term before the voter has synced.

**Fix.** A candidate asks no peer for a pre-vote while its vote request to that peer is outstanding. The election then took 14 s with syncs
of 3.5 s, in both runs. No attempt failed.

**Cost.** After a vote request was lost, that candidate cannot count on that peer for up to 15 s.

**Test.** `slow_voter_prevents_election.py`.
