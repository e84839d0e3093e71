# Bug E2: a leader whose large packets were dropped kept leading

**Found by.** The model tester `check-raft`. Commit e2b03d5 has it too.

**Symptom.** After one large entry, nothing was committed or acknowledged for 80 s, and the status showed a healthy cluster.

**Cause.** Heartbeats are small and use their own connection, so no follower campaigned.

**Fix.** After three timeouts of entries at a follower that answers heartbeats, the leader sends it none for 8 s. Omitting messages cannot
affect Raft's safety.

**Failed attempt.** At first, followers whose syncs outlasted the timeout deposed the leader too (G5, by the model tester `check-repairs`,
`slow_disks_depose_leader.py`). A follower now reports progress while it stores entries.

**Cost.** The three timeouts take 9 s, and another 12 s for each MiB of the request. A single such follower is without a leader most of the time.

**Tests.** `only_repeated_timeouts_of_a_responding_follower_suspend_heartbeats`, `leader_that_drops_large_packets_keeps_leading.py`.
