# 99: the status took its rates from the planner's estimates

**Cause.** The planner keeps a rate for two rounds, which is 40 s on a slow link, and a worker reports to it only when a cell is complete.
A busy node serves requests in turn, so each kept the rate of its last turn, and their sum exceeded the link. The finish time was the longest of
missing bytes over own rate, which is undefined for a request that waits. A stale rate also looked like a saturated downlink.

**Design.** A worker samples its received bytes, and sends the last 7 s of samples once a second. The leader measures all counters over
one window of 5 s, which ends 1.25 s ago, when every report has arrived. Requests that compete for a source form a group with one finish time.
A node counts as saturated by its busy time in the last 2 s, and a worker's link only by the counted rate.

| Option | Why not (by reasoning; only the chosen one was built) |
|---|---|
| A shorter expiry of the planner's rate | It changes scheduling, and one cell can take longer than any expiry |
| Differences between reports, at the leader | A new leader knows no rate for seconds, and merged reports shift bytes in time |
| Each worker reports a rate | Rates over different windows do not add up, and a request that has ended takes its bytes out of the total |
| The sum of the nodes' uploads | It omits relays, and includes proofs and direct reads |
| All missing bytes over the total rate | Far too short when one request has a slow link of its own |

**Results.** `operator/status_rates_are_wrong.py`, one run of each case on a busy machine. Reported over true value, sampled every 0.5 s; 0 means absent.

| Case | Rate, d4e35c2 | Now | Finish time, d4e35c2 | Now |
|---|---|---|---|---|
| 24 requests of 1 to 4 MB share 2 MB/s | 1.10 to 1.81 | 1.00 to 1.02 | 0 | 0.98 to 1.15 |
| 24 requests of 2 MB | 1.02 to 1.63 | 0.99 to 1.01 | 0 to 10.2 | 1.05 to 1.21 |
| 8 requests behind a kernel limit, and an election | 0.81 to 1.71 | 0.99 to 1.03 | 0 to 22.1 | 0.98 to 1.21 |

Those finish times were rounded up to seconds, with as little as 6 s left. They are now rounded to the nearest. 8 s after the only holder of a request at
60 kB/s was killed, d4e35c2 showed 60 kB/s and blamed the worker. The status now shows 0, and that the bytes have no live source.

**Cost.** One message of up to about 200 bytes per second from each receiving worker, which the planner never sees.

**Limits.** A group's time is too short if one of its nodes or requests is slower than the rest. [The review](../review-storage-and-status.md) added a bound for each.

**A wrong reason that a further case found.** 12 workers relayed the same bytes of a node that sent 1 MB/s. Those behind a relay received at the highest rate that they had
ever seen, and were blamed on their own link. The search for a saturated source now follows the relays that are still pulling the same cell.

**A wrong reference in the test.** It first compared each rate with the mean of the whole run, as the table does. One run with relays, on an overloaded machine, showed 0.96 to 1.13.
Relays that fall behind and catch up would explain that, but the run had no record of it. The reference is now the workers' own JSON lines over the same 5 s.
Four further runs with relays gave 0.97 to 1.03, while the true rate varied by up to 3%. d4e35c2 gives 1.20 to 1.70 for the shared node.
