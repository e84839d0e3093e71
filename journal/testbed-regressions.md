# The regressions of the testbed

## Problem

Between d4e35c2 and 9f269689, the ratios of `basins`, `hotspot` and `failover` grew from 1.26, 1.08 and 1.28 to 1.35, 1.14 and 1.32. In a user's workload of jobs that share
scattered patches, the mean wait grew by 18%. [An earlier analysis](critical-requests.md) had found no single cause.

Identical runs differ by 0.04 in their makespan, which had hidden the causes. Two measures vary much less: the mean of the last ten completions, and each link's utilization over time, from
counters sampled every 0.1 s. One build had a switch for each suspect. *Real* runs used a 32-core machine that ran nothing else, one run per cell. *Model* figures are geometric means from the link model.

## Cause 1: huge pages for slow outputs

This one is absent from the model. Outputs on tmpfs had [got huge pages from 16 MiB](output-writes.md#many-outputs-at-once). A worker's first pulls touch most regions of its output, and each allocation waits for all cores.

| Real `hotspot` | Downlinks in the first 0.5 s; the next | Mean wait, s | Workers' CPU s |
|---|---|---|---|
| d4e35c2, two runs | 55%, 58%; 93%, 96% | 13.52, 13.36 | 246, 251 |
| Before | 27%; 80% | 13.59 | 178 |
| The same without doubled pulls for late timers | 27%; 39% | 14.04 | 184 |
| Without the three rules for [fewer pulls](pull-cost.md) | 27%; 83% | 13.53 | 182 |
| Without huge pages, and four other suspects | 53%; 94% | 13.34 | 179 |
| **Only writes of 100 kB or more allocate** (another seed and machine; measured with 128 KiB, once a write had been that large) | 56%; 95% | 13.36 | 197 |

## Cause 2: union stages where the holders have slack

[A union stage](union-stages.md) started whenever a holder was saturated. But the planner saturates holders with slack too, with duplicates. In `basins`, the workers' downlinks decide, and stages added 2% to their bytes.

The new workload `unnamed-patches` shows the user's case in 4 of its first 20 seeds. All four have patches of 12 to 22 kB that each worker draws by itself. A first version, with patches of 30 to 600 kB, showed nothing.

| Model; condition for a stage | `basins`: ratio; mean wait, s | Patches 1, 2, 8, 16: mean wait over that of d4e35c2 | `irregular`: ratio |
|---|---|---|---|
| d4e35c2 | 1.227; 11.61 | | |
| Saturation | 1.256; 12.29 | 1.23, 1.21, 1.24, 1.10 | 1.300 (10 seeds), 1.315 (8) |
| Never | 1.238; 11.76 | 1.05, 1.04, 1.01, 0.91 | 1.800 (10) |
| The waiters' downlinks are at most 60% used | 1.232; 11.76 | Not run | 1.344 (10) |
| Routes of two relays would leave 0.1 further copies to the holders | 1.224; 11.76 | 1.10, 1.07, 1.15, 1.07 | 1.321 (10) |
| First copies and those further ones need 85% of the remaining time, decided once | 1.218; 11.78 | 1.06, 1.04, 1.02, 0.91 | 1.340 (8) |
| **The same, decided repeatedly** | Not run | 1.06, 1.04, 1.01, 0.91 | 1.309 (8) |

The final rule has 80%, and repeats once per round. It uses the first copies of all jobs, because a job's own estimate falls with their number. With it, `irregular` takes 1.315, and the mean wait of `basins` is 11.73 s.
Real `basins` took 1.284 with the former stages and 1.239 without any. The real mean wait of patches 2 was 11.2 s for d4e35c2, 8.7 s with the former stages, and 7.6 s with the rule.
That of patches 1 was 10.7 s and 10.9 s for the first two, so real runs did not repeat the model's 23%. With named jobs, only the first version of the workload was run, and its mean wait was 7% below that of d4e35c2.

## A window that shrinks when the link idles

`hotspot` was then still 0.015 behind, with its last workers' downlinks at 95%. Pulls that wait at a busy source fill the window, and the missing deliveries shrink it further.
Of 25 changed constants, only those of the windows moved the model's last ten completions by more than 0.007.

| Change | Model: `hotspot`; `failover`; `weak-uplink`; family (32 seeds) | Real `hotspot` |
|---|---|---|
| None | 1.126; 1.306; 1.192; 1.186 | 1.111, 1.122 |
| The window also has 16 ms of the sustained rate | 1.114; 1.291; 1.175; 1.182 | 1.111, 1.172 (a) |
| That, and half a pull less for each source | 1.106; 1.299; 1.184; 1.181 | 1.109, 1.099 (a) |
| **28 ms** | 1.105; 1.297; 1.168; 1.177 | 1.074, 1.332 (a) |

(a) That machine's host took its cores away in several runs.

The number of pulls is unchanged. Single seeds of the family move by up to 8% down and 4% up. The headroom ends at 33 MB/s, where the longer queue target replaces it.
Two real seeds with racks took 1.15 and 1.13 in place of 1.23 and 1.25, but their mean waits grew by 5% and 14%. Those single runs include other changes of the planner, and the cause was not traced.

## Wrong guesses

- The planner's reduced effort: its divisor stayed at 1 in all real runs of the three workloads that were made to find the causes.
- The rules for fewer pulls cost about 0.01, and save up to 30% of the pulls. They stay.
- The workers of d4e35c2 hash their output for 0.2 s before they exit, and relay meanwhile. A linger of that length gains 0.002 in the model.

## What stands in the way

- **`failover` ends with its paused worker.** Its bytes and the pause of 2.5 s alone give about 1.22. It also loses 0.3 to 0.5 s in the election, when its 4.4 rounds of assignments run out.
  A lead of 6.5 rounds with a larger window gained 0.025 in the model, and a similar variant nothing in one real run. It is not used, because it would also change the plans of a busy leader.
- All workers of `hotspot` lack slack, so the makespan has the largest loss of any of them.

## Results

Real processes, scale `small`, alternately with 9f269689, seeds 9201 to 9203, through `bench/testbed/run.py` with default settings and thin LTO. All outputs were correct. The last three workloads ran side by side.
*Now* is ac3d05be with the window's headroom, and includes other changes of the planner.

| Workload | Ratio: 9f269689 | Now | Median of the mean waits, s: 9f269689; now | Median CPU s/GB: 9f269689; now |
|---|---|---|---|---|
| `mixed` | 1.268, 1.231, 1.207 | 1.233, 1.193, 1.177 (b) | 12.3; 12.2 | 27.9; 27.4 |
| `basins` | 1.270, 1.280, 1.339 | 1.197, 1.228, 1.235 | 12.4; 11.6 | 47.2; 42.4 |
| `hotspot` | 1.134, 1.149, 1.124 | 1.096, 1.085, 1.079 | 13.6; 13.2 | 21.1; 21.3 |
| `failover` | 1.358, 1.327, 1.333 | 1.322, 1.271, 1.302 | 12.9; 12.7 | 27.2; 27.8 |
| `disjoint` | 1.040, 1.041, 1.039 | 1.035, 1.036, 1.038 | 12.8; 12.8 | 43.9; 41.9 |
| `weak-uplink` | 1.128, 1.126, 1.138 | 1.118, 1.116, 1.113 | 19.1; 19.0 | 25.0; 24.7 |
| `staggered` | 1.033, 1.024, 1.036 | 1.020, 1.016, 1.029 | 11.9; 11.9 | 26.4; 25.1 |

(b) The output of that run was cut off, so it was repeated on 7d01138d. That later commit took 1.228, 1.089 and 1.322 for `basins`, `hotspot` and `failover` with seed 9203.

`basins` meets its target. `hotspot` misses 1.08 by 0.005, and `failover` misses 1.28 by 0.02. d4e35c2 took 1.285, 1.291 and 1.301 on three other seeds of `failover`.

Scale `hosts`, with 32 tasks on each host: commit 3ba22011 alternately with 9f269689, seeds 9301 to 9303, one run at a time. All outputs were correct. A cell has the median and the range.

| Workload | Over the floor: 9f269689 | 3ba22011 | Mean wait, s: 9f269689 | 3ba22011 | CPU s/GB: 9f269689 | 3ba22011 |
|---|---|---|---|---|---|---|
| `mixed` | 1.124 (1.107-1.194) | 1.066 (1.054-1.081) | 18.7 (18.4-18.8) | 18.0 (17.7-18.0) | 17.8 (17.4-18.2) | 17.7 (17.4-18.3) |
| `basins` | 1.138 (1.137-1.144) | 1.070 (1.058-1.086) | 21.5 (21.5-21.6) | 21.0 (21.0-21.1) | 28.8 (28.4-29.0) | 27.4 (26.9-28.9) |
| `hotspot` | 1.272 (1.271-1.358) | 1.198 (1.162-1.211) | 10.3 (10.2-10.3) | 9.8 (9.6-9.8) | 20.8 (19.4-20.9) | 21.0 (21.0-22.3) |
| `agent-kills` | 1.160 (1.139-1.180) | 1.083 (1.064-1.097) | 18.9 (18.6-19.0) | 18.1 (18.0-18.2) | 20.4 (20.3-20.6) | 20.8 (20.6-21.6) |

The makespan is shorter for every seed. `hotspot` still **misses** its target of 1.15. It and `agent-kills` use slightly more CPU time for every seed. [Other costs](costs-since-9f269689.md) were measured on the same machine.

The next figures are outdated: the agents of 7d01138d had [a window of tasks](task-order.md), which was removed afterwards. Most of its gain in the waits of `mixed` and `agent-kills` is gone above, and `hotspot` is slower, on other seeds.

| Workload | Over the floor: 9f269689 | 7d01138d | Median of the mean waits, s | Median CPU s/GB |
|---|---|---|---|---|
| `mixed` | 1.147, 1.148, 1.121 | 1.059, 1.081, 1.058 | 18.8; 13.8 | 18.0; 17.5 |
| `basins` | 1.183, 1.105, 1.169 | 1.088, 1.072, 1.108 | 21.7; 19.9 | 30.5; 28.0 |
| `hotspot` | 1.317, 1.308, 1.289 | 1.170, 1.151, 1.151 | 10.2; 9.7 | 21.1; 22.4 |
| `agent-kills` | 1.133, 1.153, 1.127 | 1.087, 1.086, 1.073 | 18.8; 14.4 | 21.2; 20.0 |

`bench/python/fairness.py`, with `cep get` and without faults; all six runs at the same time. p99 in seconds:

| Request | 9f269689 | Now | Limit |
|---|---|---|---|
| 64 KiB | 0.042, 0.058, 0.043 | 0.056, 0.056, 0.052 | 0.204 |
| 1 MiB | 0.090, 0.091, 0.072 | 0.080, 0.150, 0.074 | 0.263 |
| 20 MB | 1.09, 0.90, 0.97 | 0.84, 0.85, 0.84 | 1.40 |

The slowest requests of up to 1 MiB took 0.60 s and 0.53 s. The long job lost at most 1.0% and 3.2%, and jobs without a common node at most 1.9% and 2.3%.
