# One cost model for the planner

## Problem

Commit 76973b8 took 1.03 to 1.29 times the bound on the workloads that it was tuned on, and up to 3.19 times the
floor on [the family](workload-family.md). Scarce holders sent bytes twice, fast workers got half of their rate, and about one
copy per worker entered each rack. Each situation had its own test and penalty: 170 constants and 30 settings.

## Design

Every link has a rate, a backlog and a price. A route is admitted if its delay plus its prices is below the receiver's
budget. [Scheduling](../docs/scheduling.md) has the rules. In [the link model](link-model.md), the rewrite changed the makespan over the floor
on 60 seeds from 1.28 / 1.92 / 3.17 (p50 / p90 / worst) to 1.10 / 1.36 / 2.57. The trials that led to its constants were not recorded.
A route subtracts partial relays before it asks a holder. The alternative, sending the union of the demand to one peer,
has not been compared with it.

## Real processes

`bench/testbed/compare.py`, scale `small`, 32 cores, default settings, commit d1f0bbc with the fix at the end of this file.
One run each, seed 701 unless stated. Two testbeds ran at once for the family, `disjoint`, `staggered` and the racks
without labels, with peaks of up to 94% of the CPU.

| | Target | Result | |
|---|---|---|---|
| Family, seeds 701 to 740, over the floor: p50 / p90 / worst | 1.10 / 1.20 / 1.35 | 1.18 / 1.44 / 1.64 | **Missed** |
| Against 76973b8, seeds 701 to 710 only | None 5% slower | Faster on 8 (by up to 2.86 to 1.33), slower by 1% and 3% on 2. 15bd44c was not run | Met on those |
| Holders' bytes over the floor's, 28 seeds where that term is tight | 1.1 | median 1.27, worst 3.54. This includes holders with slack | **Missed** |
| `hotspot` and `mixed`, 8 racks at 4 to 1, over the bound | 1.20 and 1.30; 1.5 copies | 1.11 and 1.17; 1.48 and 1.10 copies | Met |
| The same without labels (seed 11, before 54f3e25) | libtorrent: 2.26 on `hotspot` | 3.22 and 2.14 | **Missed** |
| `hotspot`, `disjoint`, `staggered`, over the bound | 1.15 | 1.10, 1.05, 1.04 | Met |
| `mixed`, `basins`, over the floor (bound) | 1.10 | 1.076 (1.18), 1.099 (1.27). With seed 11: 1.104 (1.15), 1.066 (1.24) | At the limit |
| `weak-uplink` | 1.15 | 1.24 with both seeds. 76973b8 had 1.14 with other seeds | **Missed; a regression** |
| `failover` | 1.30 | 1.33; 1.30 with seed 11 | **Missed** |
| Small requests of the family | p99 0.3 s | 37 of 640 exceed 0.3 s, 32 of them in racks; worst 0.96 s | **Missed** |
| Lines and named constants, from 7,359 and 170 | Fewer; a third | 7,469, with caches and streams; 84 | **Missed** |

The model predicts the family: 35 of 40 within 0.1; real runs are 0.04 slower on average, and 0.18 at most.
It did not predict `weak-uplink`. The sections at the end have the causes and the changes since this table.

## What each part gains by itself

The link model, seeds 701 to 740.

| Change | Over the floor | Mean wait |
|---|---|---|
| None | 1.12 / 1.30 / 1.64 | 9.19 s |
| No location labels | 1.13 / 1.95 / 4.69 | 10.28 s |
| `staging=false` | 1.12 / 1.55 / 3.15 | 9.56 s |
| `first_copy_flow=false` | 1.15 / 1.37 / 1.66 | 8.56 s |
| No cut-through | 1.11 / 1.50 / 1.68 | 8.69 s |
| `sharing=false` (the family has no faults) | 1.12 / 1.33 / 1.61 | 9.14 s |
| `minimize_mean_wait=true` | 1.13 / 1.46 / 1.76 | 7.83 s |
| Workers linger | 1.11 / 1.30 / 1.63 | 9.11 s |

## The slowest seeds

On seeds 1 to 100 the model gives 1.11 / 1.49 / 2.85. In 15 of the 17 seeds above 1.35, the sum of all uplinks is tight.

- **The floor can be unreachable.** A worker relays only what it requests. `relay_bound.py` then exceeds 1.35 times the floor on
  at least 5 of the 100 seeds, and 1.20 on at least 9. It explains only two of seeds 701 to 740 (1.31 and 1.17).
  Those figures counted only the requested bytes. With whole leaves, seed 160 (runs of 540 B) has a bound of 1.82 in place of 1.29, and takes 2.07.
- **Prices cover only first copies.** In seed 59, three holders send duplicates for 20 s while most others are idle: a cell is not staged
  again when its stage is saturated.
- **A rack's link is not measured while its sources are saturated.** In seed 19, 36 MB/s are estimated at 100.
- **Relays exit before they have forwarded their bytes,** which is the likely reason that a scarce holder sends 14.6 s of first copies in seed 23.

## Rejected

The link model. A mean is geometric, over slow seeds and public workloads. One seed varies by about 0.05.

| Option | Before | After |
|---|---|---|
| Highest price of a holder 7 in place of 4 (20 workloads) | 1.339 | 1.346 |
| Twice the weight of urgency in the budget | 1.339 | 1.341 |
| Slow down short requests, so that they relay for longer | 1.339 | 1.334; only seed 59 clearly gains |
| One more staged copy per 6 waiters (8 workloads) | 1.413 | 1.399; only seed 59 gains |
| The same, also for sparse selections | 1.413 | 1.413 |
| Racks' uplinks in the flow, the prices and the remaining time (18 workloads with racks) | 1.405 | 1.418 |
| Long round trips as evidence that a rack's link is saturated | 1.405 | 1.440, but small requests' p99 falls from 0.96 to 0.68 s |
| A price for long round trips, with labels | 1.405 | 1.456 |
| The last three together | 1.405 | 1.573; small requests' p99 0.46 s |
| Entry price 1 in place of 2.2; half the price of a rack's link; a discount for first copies there (12 workloads) | 1.36 | 1.35; 1.36; 1.37 |

## A receiver that never got its last intact cell

In seed 11353 of the fault simulator at 237898e, a worker was assigned three damaged cells every 6 s, and never its one intact
cell. A budget grows while its receiver is idle, so that any price is paid eventually, but every ended assignment reset that time.
Now only a completed one does. The trace has no prices, so this cause was inferred from the code.

## A cache made two holders idle

`weak-uplink` (seed 11, real processes) took 1.24, and 1.13 at 76973b8. The guesses were the data plane and the rate
estimates. The bytes per host showed the cause: the two hot holders sent for 7 s, and all others for 20 s. Their repeated
reads had activated the [node caches](cache.md), and the planner then asked only the caches, whose links the stages had filled already.
The link model has no caches.

Now caches replace the holders only for requests that start later. That alone gave 1.17, as did `--cache-size 0`.
With the changes below, seeds 11 and 12 take 1.15 and 1.16.
Later readers still leave the holders idle, which is the cost of the target of 2.5 copies.

## The largest relays were idle

In seed 19, the relays with the most needed bytes had no backlog. An uplink below a quarter of the downlink had the price 4 while
its worker lagged, and the largest requests always counted as lagging. The link model:

| Rule | Seed 19 | 720 | 717 (uplinks of 0.4 MB/s, no slack) | Mean of 9 workloads |
|---|---|---|---|---|
| Price 1, or 4 while lagging | 1.54 | 1.64 | 1.20 | 1.341 |
| Always 1 | 1.36 | 1.52 | 1.31 | 1.324 |
| Weak below an eighth | 1.35 | 1.55 | 1.22 | 1.323 |
| Lagging only with a full window | 1.37 | 1.52 | 1.20 | 1.312 |
| Lagging only near the job's remaining time | 1.39 | 1.54 | 1.18 | 1.308 |
| Chosen: a product of asymmetry and urgency, without cases | 1.35 | 1.53 | 1.19 | 1.307 |

On seeds 101 to 160, which were not used to choose it, the mean fell from 1.278 to 1.260 and the p90 from 1.69 to 1.60. The median stayed
at 1.18. `weak-uplink` at scale `wide` keeps its makespan (53 s against 51 and 55), but its mean wait grows from 45 to 50 s.
With real processes and all changes below, seed 19 went from 1.47 to 1.40 and seed 720 from 1.66 to 1.55, in one run each.

## Racks without labels

A receiver reports each source's mean round trip with an assignment's result. The excess over twice the shortest one of its latest
sources has a price. The link model, over the floor; means of two to six runs:

| Variant | `hotspot` in 8 unlabeled racks | `mixed` without racks |
|---|---|---|
| No price | 3.17 | 1.06 |
| Price 3, highest at 40 ms, against the last 6 sources; none if either uplink is saturated | 2.22 | 1.06 |
| Highest at 60 ms, against the last 3; also for saturated uplinks | 2.13 | 1.10 |
| The same, but none while the receiver's downlink is full | 2.57 | 1.06 |
| None if the source's uplink is saturated | 2.31 | 1.07 |
| Chosen: that, and a source learns of a receiver that has found it near | 2.02 | 1.07 |

Real processes take 2.08 and 1.95 (seeds 11 and 12, on a shared machine), where libtorrent took 2.26. Each rack still gets 14 to 17 copies.
Without the last step they took 2.32 to 2.38.

Inheriting a near source's own near sources gained less than the last step, and cost `mixed` more. Skipping far connections in the sample gained nothing on top of it.
With labels too, the price cost the family 0.01, so it applies only without them.

The fixed 60 ms was fitted to scale `small`, and the family did not show it. One frame takes 450 ms on the uplinks of `weak-uplink` at `wide`,
which went from 51 to 94 s. `hotspot` at `gigabit`, whose windows queue 200 ms, went from 1.04 to 1.07. With a delay that depends on the rate they take 54 s and 1.03.

## The constants are at a plateau

Two random factorial designs varied 50 and 28 constants at once, in 347 and 422 pairs of opposite settings on 150 workloads (standard errors 0.4% and 0.2%).
The largest effects were 2%, all against staging earlier. Eight of the best changes together gained nothing on seeds 101 to 160 (1.260 and 1.260), and were dropped.

| Option (link model) | Result |
|---|---|
| Removed: first copies go to a wider selection first; a preference against duplicates besides their price | `basins` 1.06 with and without; within 2% at scale `wide` |
| Stage a cell again when all of its stages are saturated | 1.387 to 1.385 on 13 workloads |
| A price for a relay with more demand per uplink than the others of its region | Seeds 110 and 134 gain 0.14 and 0.09, but seeds 41 to 100 go from 1.201 to 1.208 |
| A discount at the holders for regions whose workers cannot supply each other | 1.490 to 1.491 on 10 slow seeds |
| First copies go to fast or idle uplinks | No effect |

## `failover` has little room

Its last worker is the one that is paused for 2.5 s. That worker's download takes the whole bound of 12.5 s, so no schedule is below 1.20,
even without the loss of the leader.
