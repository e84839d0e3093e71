# Fault checks that had been loosened, compared with the promises

A model that wrote none of these checks reviewed K59 to K72. It ran the first seven rows, and only read the others.

| Check | Finding | Result |
|---|---|---|
| K64: the 30 s counted from the last relay | The promise names only holders | Removed from the chaos checker and the simulator |
| K64: no report while other bytes arrive | Missed if the holder returned, or the worker was killed | New check. It still needs the lost bytes to exceed all that the worker has, since a record does not show which those are |
| K65: a report could be withdrawn for 5 s | The promise has no such exception | Removed |
| K66: seeks of at most 0.4 s | Reduced after failures | 1 s again |
| K61: a partition counts from the first socket to the holder | Weaker than the promise. Of 20 reports in `relay-only`, 19 came 20.1 to 23.4 s after the start. One came after 35.5 s, with its first socket at 19.2 s | Restored after [a fix](bug-k61-partition-behind-relays.md) |
| K62: a temporary report under overload | The promise demands a report of a holder that is silent for 30 s, and a starved one can be. The last run below had 121 such lines | Stays. An exit with 3 is a violation |
| K62: `stalled` in place of progress; `retry` from an in-memory read | Neither is silence, and neither replaces a report that is due | Stays |
| K59, K60 | The fixes of bug 56 and K50 have removed both exceptions. Since bug 36, the test of K59 provides a leader before it expects a confirmation | Restored |
| K63: the silence of a Python call with a slow holder | A record cannot tell a transfer from a hang, but could if it had `get_statistics()`. This probably hid W9 | Open |
| K67 | A removal answers a request, and the consumer's count is the better evidence | No loss of strictness |
| K68 | It tests a cache policy and no promise. Its assumption about time can fail it, but not pass it | Stays |
| K69 | Three of the failing seeds are in `seeds_with_rare_faults_keep_every_promise`, as seeds and not as scenarios. `holder-link` has an ignored test | Partly open |
| K72 | The episode removes `copy_count - 2` targets, but never the repaired copy, which hid a missing one | It now chooses among all. With `--copies` lowered by a wrapper, both clusters of a 40 s run had violations. The cases that it lists as not covered have no episode |
| K70 | The model tester `check-python` ran the three cases. Big-endian `_Unsigned` is right | The others were bugs W4 and W5 |
| K71 | That tester ran 12 skipped tests on Python 3.14, and four with real data. All passed | Stays |

With the stricter checks:

| Run | Violations |
|---|---|
| Simulator: 60,000 seeds, 30,000 with streams, 1,500 of `holder-disk` | 0 |
| Chaos, seed 9101, 6 clusters for 5 min, at load averages of 100 to 190 | None of the stricter checks. In one cluster a node refused its own directory ([T8](bug-t8-node-deletes-user-files.md)), and the run was interrupted. In another, 3 of 64 workers of a starved holder exited with 3 |
| Chaos, seed 9102, `relay-only`, 1,535 faults | 0 |
| The chaos step of CI, 4 times | 0 |
| Chaos, seed 9103, 4 clusters for 5 min, 1,994 faults | 0; the slowest report took 22.9 s |

No chaos run had `--python`. The record in `partition_counts_from_the_first_observed_connection` reported only half of its
lost bytes, which the new check rejects. It now reports all of them.
