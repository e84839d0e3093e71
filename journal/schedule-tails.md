# The slowest seeds of the families

## Problem

In [the link model](link-model.md), the family took 1.14 / 1.35 / 2.15 times the class bound (p50 / p90 / maximum), where 1.08 / 1.15 / 1.5 are required. The worst seeds have racks, so the
estimates of their links were the suspect. Seeds 3001 to 3064 of the family and 301 to 312 of `irregular` were used to find causes. All ratios are over the class bound, from one deterministic run each.
Any change moves a seed with racks by about 0.05.

## The racks were a wrong guess

On the 22 seeds with racks above 1.12, the true rates (`rate:LOCATION`) take the geometric mean from 1.289 to only 1.280, and workers that never exit to 1.280. A trace of each holder's
backlog, price and bytes by kind showed other causes in the worst seeds.

| Cause | Change | Its gain |
|---|---|---|
| 48 workers waited 10 s for union stages on uplinks of 0.9 MB/s, while the holders were idle | A stage's cells are exclusive only while each of their holders has a round of backlog | Seed 3052: 1.70 to 1.15 (a) |
| The slowest holder sent twice what two workers with weak uplinks needed, beside idle holders. A stage needed 4 waiters | 2 waiters suffice if each holder of the cell has a price of 1.5 | Seed 3042: 1.52 to 1.12. Of nine others, eight stayed within 0.03, and 3043 went from 1.36 to 1.52 (b) |
| The overlap of a region was sampled in 8 cells, which may hold 10 records. One of 15 waiters then has nearly all of another's by chance, and the region never gets a union stage | The sample covers all cells of the region, at the same cost | `irregular` 302: 2.25 to 1.25; 303: 1.45 to 1.30 |
| A receiver at its own rate completes its assignments late. That lowered the estimates of rack links to a third, which then throttled them | Such a receiver is no evidence | Seed 3034: 1.27 to 1.07; the mean of eight seeds: 1.323 to 1.280 (true rates: 1.250) |

(a) Measured with three other changes, of which only this one concerns stages. (b) It had the long tail of the first row in other runs, and takes 1.25 with all four changes.

The stages for 2 waiters were later limited to cells without a copy. Seed 3042 then takes 1.18.

## On new seeds

Seeds 4001 to 4100, at commits afb477ae and 7d1ba632. Other changes of the planner and of the workers' pulls lie between them too.

| | p50 | p90 | Maximum | Geometric mean |
|---|---|---|---|---|
| Required | 1.08 | 1.15 | 1.5 | |
| Before | 1.12 | 1.36 | 2.61 | 1.172 |
| After | **1.12** | **1.31** | **1.58** | 1.155 |

So the long tails are gone, and the median has not moved. Real processes take 1.21, 1.17 and 1.03 on seeds 4001 to 4003, where the model has 1.20, 1.09 and 1.02. `irregular` was not measured on new seeds.

## Small searches cost more than they saved

The searches [shrank whenever the leader's thread was half busy](planner-effort.md), which 192 workers achieve. The model shows that only with `--charge-cpu-time`.
`basins`, seed 7401, real processes on an idle machine, two runs each:

| Build | Over the bound | The holders' bytes over one copy |
|---|---|---|
| 4cb6b504 | 1.28, 1.30 | 1.71, 1.73 |
| With shrinking searches | 1.39, 1.35 | 1.96, 1.97 |
| The same without the rules for larger pulls, the first suspect | 1.34, 1.33 | 1.94, 1.93 |
| The same with full searches | 1.28, 1.28 | 1.77, 1.74 |

With fewer than 500 requests, they now shrink only while receivers wait. That was measured in the model alone, with CPU time charged:

| Least mean wait | Three seeds of `basins` and `mixed` | 100 hosts (`bench control --agents --model --short`): makespan; the leader's CPU time |
|---|---|---|
| None | 1.111 | 11.5 s; 4.6 s |
| 0.1 rounds | 1.095 | 11.6 s; 7.2 s |
| **0.3 rounds** | 1.081 | 11.6 s; 7.9 s |
| Before searches shrank | 1.066 | |

## 6,000 workers

`mixed` at scale `wide` (seed 1) takes 36.5 s, or 1.32 times its floor, where 1.15 is required. 99% of the workers finish within 1.02 times the floor. The last few lag from the first seconds on, and
stay below their links' rate although they have four rounds of work. A budget that is 1.5 rounds larger for them gave 36.4 s, so admission is not the cause. Their pulls were not traced.

The class bound of that workload was 63 s, far above the run: 900 sampled classes overload some of 400 holders by chance. With over 28 holders, the floor now stands in.

## Rejected

| Option | Result |
|---|---|
| A rack's link is saturated only if 30% of its backlog is late, in place of 5% | Eight seeds with racks: 1.323 to 1.372. A link that is estimated too high drops packets |
| Workers report the queueing delay of each source, and a link is saturated if most assignments across it wait. Three variants | 1.284 to 1.304, no better than the one line above. A receiver's own link and a weak relay queue as long as a rack's link does |
| The flow also places the duplicates that weak relays cannot supply, and a duplicate from another holder has a price | 16 seeds: 1.277 to 1.271 |
| A holder prefers cells with few replicas, also for duplicates | 12 seeds: none moved by more than 0.05 |
| A downlink's estimate falls whenever its worker reports that its path delays it, and only then | 29 seeds: 1.185 with and without |
| An assignment that a later one has passed is no evidence against a downlink | 29 seeds: 1.185 to 1.181, but seed 3005 took 1.75 |
| A holder's rate starts from its receivers' completions; twice the prior of a holder; a larger budget without slack; a higher price of unplanned copies; more and larger stages | A factorial design of 57 pairs (standard error 1%) found no gain. More stages cost 2.4% |

## What stands in the way

- **The bound has no protocol.** Workers receive 1.01 to 1.05 times the floor's bytes, and a run needs about 0.3 s to start and 0.5 s to end. `disjoint` takes 1.025, and a median of 1.08 leaves little more.
- **The bound knows the future.** With arrivals in waves, a holder sends bytes again because their relays have exited: seed 3009 takes 1.22, and 1.06 if workers stay. It also lets a rack's uplink work before
  its readers have arrived: in seed 3053, the busiest link works for 13 of 15.3 s.
- **Several resources are tight at once** in most seeds above 1.2. All holders of seed 3026 are busy from start to end, and send 1.33 copies of sparse selections that overlap in part.
- **Seed 3005 (1.59) still has wrong estimates of its racks:** 50 MB/s for downlinks of 156. It takes 1.32 with the true rates. A late assignment lowers both links that it crosses.
- The unions of `irregular` 312 (1.9), whose holders send under 0.5 MB/s, were not traced.

## `small` on real processes, after the change of `search_divisor`

Seed 7401 on an idle machine with 32 cores, three alternating runs each. All outputs were correct.

| | d4e35c2 | 074a3a1d |
|---|---|---|
| `basins`, over the bound | 1.309, 1.263, 1.248 | 1.313, 1.359, 1.297 |
| `mixed`, over the bound | 1.228, 1.232, 1.223 | 1.251, 1.269, 1.260 |
| CPU seconds of `basins`; of `mixed` | 406 to 446; 322 to 335 | 336 to 354; 264 to 278 |

The medians have grown by 0.05 and 0.03, so `basins` still exceeds the allowed 0.03. [A later analysis](critical-requests.md) found no single cause.
