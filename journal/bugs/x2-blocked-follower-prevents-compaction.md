# Bug X2: a follower with a blocked disk keeps the leader from compacting its log

**Found by.** The model tester `check-elections`. Commit 7ae4301 does not have it.

**Symptom.** The leader's log grew to 110 kB, against 9 kB in the control, and keeps growing while the disk is blocked.

**Cause.** By reading: since the fix of G5, a follower reports progress for as long as it syncs, so the append never times out, and openraft
purges no entry that is in flight.

**Fix.** The reports end once the disk counts as blocked, after 10 s. No attempt failed, and there is no cost.

**Test.** `blocked_follower_prevents_compaction.py`.
