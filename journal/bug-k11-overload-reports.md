# K11 (not settled): false temporary reports among 6,000 workers

**Found by.** Two runs of `basins-scheduler-pause` at scale `wide`; see `wide-scale.md`.

**Symptom.** 410 and 316 workers reported healthy holders, while 32 cores were saturated and all schedulers paused for
14 s.

**Rerun.** The full size needs nearly all 32,768 thread IDs of a machine, and ours was shared. We ran an eighth: 50
holders and 750 workers on 4 cores, with seed 811 and `--slowdown 4`. On bdf552b, no worker reported anything; 748 were
complete at our limit of 420 s, and the other two were finishing. On e2b03d5, none reported either, and all completed in
346 s. Other programs used the same cores, so the times are not comparable.

**Result.** This size does not show the bug, so the run proves no fix. There is no test.
