# Bug 70: a partial replica needed one holder with all the rest

**Found by.** The model tester `replication`, with
`tests/faults/replication/partial_replica_refused_by_running_holders.py`.

**Cause.** Each pull of 64 groups had to come whole from one holder.

**Fix.** A pull that no holder proves is halved, down to single groups.

**Cost.** More round trips at each boundary between holders.

**Test.** `holders_that_serve_a_segment_only_together_verify_a_part` in `cep-store`.
