# A disk from before a restore erased later commits

**Found by.** The model tester `scheduler`.

**Symptom.** All replicas returned to a backup and sealed three versions. One replica then started from a later backup
of the abandoned history, won the election, and the versions were gone.

**Cause.** A restore reuses terms and indexes, and Raft compares nothing else.

**Fix.** Each leader appends a random marker after its first commit, and serves only after that. So even an
uncommitted marker proves a commit in its term, and the log alone yields a summary of the history. Probe replies and
vote requests carry the summary. A reply or candidate that violates log matching or leader completeness does not count.
The replica moves its files aside if a leader commits without it, or if a majority shares a more recent history.
Otherwise both sides wait, and the status says why.

**Alternatives.** Considered, not built. Terms from the wall clock make safety depend on it, and leave a foreign
snapshot in place. The majority alone lets two restored backups overwrite the only survivor. Markers in `identity` can
lag behind the log of a backup.

**Cost.** Format 3, and one more commit per election. Two logs without markers are compared only by their snapshots. A
summary has 1,024 terms.

**Tests.** `recovery::history::tests`, `one_disk_from_before_a_restore_is_moved_aside_and_catches_up`,
`majority_of_disks_from_before_a_restore_does_not_overwrite_the_survivor`,
`old_disk_from_before_restore_overwrites_majority.py`.

**Holes in the first fix.** Found by the model tester `check-raft`. An excluded leader that had kept running could still
append (`excluded_leader_overwrites_restored_majority.py`), and the `identity` of a diverged disk spread an abandoned
move (`diverged_disk_evicts_healthy_replica.py`). Each connection now starts with the histories, and an up-to-date
replica takes addresses only from its log. If all replicas start together, a disk whose abandoned entries Raft can still
truncate may spread such a move; the replica that exits can then return with an empty directory.

**A second hole.** The model tester `check-repairs` showed that an emptied follower could elect the excluded replica
(`excluded_leader_recruits_empty_replica.py`). A running replica without a leader now compares histories too, and exits
if its own is superseded. A recovering replica counts neither of two peers that diverge from each other.

The abandoned moves of a diverged disk are the subject of `j7-moves-outlive-their-log.md`.
