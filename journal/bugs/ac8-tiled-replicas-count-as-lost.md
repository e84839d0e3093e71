# The status reports a loss for finely tiled replicas of a large version (open)

**Found by.** The model tester `operator`. It is the remainder of P7.

**Symptom.** Two nodes have alternate groups of a 64 MiB file in a version above 8 GiB. Without the original,
`unavailable_bytes` is 32 MiB, although downloads and dry runs succeed.

**Cause.** An announcement has at most 1,024 runs of groups within cells.

**Failed attempt.** With a limit of 2^21 runs, the script passed. Two nodes then published alternate groups of versions of 16 GiB, on a busy machine:

| Versions | `cep status` before | With the attempt | Memory of the leader before | With the attempt |
|---|---|---|---|---|
| 1 | 0.01 s | 0.33 to 0.42 s | 26 MB | 166 MB |
| 3 | 0.01 s | 0.84 to 1.05 s | 31 MB | 246 MB |
| 5 | 0.01 s | Timeout after 1.2 s | 36 MB | 349 MB |

From five versions on, the status of a healthy cluster named no leader. That is worse, so the change was undone.

**Alternatives.** Showing such a version as unknown would also silence the alert for its real losses. An exact announcement of 300 GB in such tiles has 18 million runs, which the leader would store
for each node and sweep for each status. A higher limit only moves the threshold. An exact answer needs announcements of
patterns, and their union in the leader.

**Tests.** `replication/status_reports_tiled_replicas_as_lost.py`, expected to fail.
