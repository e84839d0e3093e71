# Bug J8: commands hung behind a path that drops large packets

**Found by.** The model tester `check-repairs`, with packets above 1,400 bytes dropped between one host and the leader.
`ls` ran for over 110 s, where e2b03d5 exited with 4.

**Cause.** Since the fix of bug 74, any result of a read counted as a message of the leader, also the reset of the
connection. The silence before it was therefore not charged to the call.

**Fix.** Only a message or a part of one counts. No attempt failed, and there is no cost.

**The remainder.** The handshake fits such a path, so no tunnel was tried, and the command exited with 4. Now a link whose
path has timed out, and whose next handshake passes within 2 s, continues through a follower. It stays there for 5 minutes,
since the usual test of the direct path is a handshake. A padded echo would test it exactly. I did not build that, because it adds
load to congested links, which time out too.

**Failed attempt.** The first version returned to the direct path if its follower was behind the same fault. The model tester
`check-raft` showed that (E3, `tunnel_repeats_lossy_follower.py`). A silent tunnel now leads to one through another follower.

**Cost.** Each process loses one timeout: `ls` took 10 s, and `get` 14 s. A long one loses another every 5 minutes.

**Open.** A tunnel that bypasses a full partition does not record its failure, so it can choose a lossy follower again (G6, by the model
tester `check-repairs`, `partitioned_client_repeats_lossy_follower.py`). No fix was tried.

**Tests.** `dropped_replies_hang_calls.py`, `large_packets_dropped_after_handshake.py`.

**Intermittent failures.** `large_packets_dropped_after_handshake.py` and `partitioned_client_repeats_lossy_follower.py` have each failed on an overloaded machine.
They passed 88 and 72 runs at a load of about 50 on 32 cores, of which 24 each shared two cores with 60 busy loops. With the commands at nice 15 beside 40 busy loops on two cores,
22 of 42 runs failed, but only because the script killed a command at its time limit. None exited with 4. I changed nothing.
