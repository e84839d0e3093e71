# Bug G6: a client that was cut off from the leader repeated a lossy follower

**Found by.** The model tester `check-repairs`.

**Symptom.** A host could not reach the leader, and its path to one follower dropped large packets. 4 of 25 commands exited with 4.

**Cause.** One call recorded two facts: that the direct path is lossy, and that the follower is. It was skipped if the direct path was merely down.

**Fix.** Every tunnel that falls silent, also in its handshake, moves its follower to the end of the order. All 125 commands of five runs passed.
No attempt failed.

**Cost.** The next tunnel through such a follower starts at least 0.2 s later.

**Test.** `partitioned_client_repeats_lossy_follower.py`.
