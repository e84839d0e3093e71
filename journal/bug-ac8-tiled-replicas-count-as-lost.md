# The status reports a loss for finely tiled replicas of a large version (open)

**Found by.** The model tester `operator`. It is the remainder of P7.

**Symptom.** Two nodes have alternate groups of a 64 MiB file in a version above 8 GiB. Without the original,
`unavailable_bytes` is 32 MiB, although downloads and dry runs succeed.

**Cause.** An announcement has at most 1,024 runs of groups within cells.

**Fix.** None was built. An exact announcement of 300 GB in such tiles has 18 million runs, which the leader would store
for each node and sweep for each status. A higher limit only moves the threshold. An exact answer needs announcements of
patterns, and their union in the leader.

**Tests.** `replication/status_reports_tiled_replicas_as_lost.py`, expected to fail.
