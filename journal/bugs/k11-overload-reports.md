# K11 (not settled): false temporary reports among 6,000 workers

**Found by.** Two runs of `basins-scheduler-pause` at scale `wide`; see `wide-scale.md`.

**Symptom.** 410 and 316 workers reported healthy holders, while 32 cores were saturated and all schedulers paused for
14 s.

**Rerun.** The full size needs nearly all 32,768 thread IDs of a machine, and ours was shared. We ran an eighth: 50
holders and 750 workers on 4 cores, with seed 811 and `--slowdown 4`. On bdf552b, no worker reported anything; 748 were
complete at our limit of 420 s, and the other two were finishing. On e2b03d5, none reported either, and all completed in
346 s. Other programs used the same cores, so the times are not comparable.

**Result.** This size does not show the bug, so the run proves no fix.

**Test.** `record/scheduler_pause_on_saturated_cores.py`, which may fail, pins workers, 12 holders for each core and the schedulers to a few
cores, and pauses the schedulers for 14 s. Each row is one run on a shared machine. All workers completed.

| Cores | Workers for each | Download, and its rate limit | Idle around the pause | Workers with a report | Longest stall without an event |
|---|---|---|---|---|---|
| 3 | 190 | 2 MiB, 30 kB/s | 1% | 0 | 8 s |
| 2 | 190 | 8 MiB, 1 MB/s | 0% | 0 | 12 s |
| 3 (the default) | 190 | 6 MiB, 250 kB/s | 1% | 0 | 12 s |
| 3, on e2b03d5 | 190 | The same | 7% | 0 | 8 s |
| 4 | 190 | The same | 0% | 0 | 15 s |
| 2 | 380 | The same | 0% | 7 of 760 | 55 s; 177 workers above 30 s |
| 2, without the pause | 380 | The same | 0% | 0 | 48 s; 57 workers above 30 s |

The original ratio does not show the bug, even on e2b03d5, so those runs prove no fix either. Twice that ratio showed the symptom in its only run.
Neither the reports nor the missing `stalled` events were traced.
