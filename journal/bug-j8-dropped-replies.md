# Bug J8: commands hung behind a path that drops large packets

**Found by.** The model tester `check-repairs`, with packets above 1,400 bytes dropped between one host and the leader.
`ls` ran for over 110 s, where e2b03d5 exited with 4.

**Cause.** Since the fix of bug 74, any result of a read counted as a message of the leader, also the reset of the
connection. The silence before it was therefore not charged to the call.

**Fix.** Only a message or a part of one counts. No attempt failed, and there is no cost.

**Open.** The handshake fits such a path, so no tunnel through a follower is tried, and the command exits with 4.

**Test.** `tests/faults/scheduler/dropped_replies_hang_calls.py`. `large_packets_dropped_after_handshake.py` is expected
to fail.
