# A family of workloads, and the floor

## Problem

The planner took 1.03 to 1.29 times the bound on the seven public workloads, and up to 2.93 on others. The
eight "further" workloads did not show that: each was `mixed` with one property changed, and the rates
were not adjusted to make another term of the bound tight. They took 1.03 to 1.15.

The bound also counts only requested bytes. On `basins` (seed 1) the slowest worker needs 14.6 s for its whole
leaves and their proofs, where the bound says 12.4 s. A ratio of 1.2 there is no fault of the schedule, and
effort went into it all the same.

## Options

| Option | Result |
|---|---|
| More named workloads | Rejected: a list can be fitted again |
| Random properties with fixed rates | Not built. One term would dominate most seeds, and any schedule is good for the others |
| Random properties, then rates scaled until up to three terms are tight | Chosen. Commit 76973b8 takes a median of 1.26 times the floor on seeds 1 to 20 with real processes, and up to 3.19 |
| Redrawing a seed until its rates are plausible | Not built: counting a draw's proofs takes seconds. Rates are clamped, and each run reports the terms that are in fact tight |

The floor counts leaves and sibling hashes exactly, with array operations over all segments at once. A
recursive tree checks it. A fixed overhead per run would have been simpler, but is wrong where runs are
shorter than their gaps' subtrees, and for the union of shifted selections.

## Mistakes

- The first calibration could choose the racks or the uplinks as the only tight term. Both often stop at their
  limits (10 to 1), so 3 of 40 seeds had no tight term. The slowest download or the first copy is now always one.

## 100 new seeds

`compare.py family --seeds 2001-2100 --systems model`, commit 501c5b34, one deterministic run each. No sample was confirmed on real processes.

| Makespan | Minimum | p50 | p90 | Maximum |
|---|---|---|---|---|
| Target over the class bound | 1 | 1.08 | 1.15 | 1.5 |
| Over the class bound | 1.009 | **1.14** | **1.35** | **2.15** |
| The same, 63 seeds without bytes between racks | 1.010 | 1.13 | 1.30 | 1.73 |
| The same, 37 seeds with them | 1.009 | 1.17 | 1.59 | 2.15 |
| Over the floor | 1.009 | 1.18 | 1.79 | 3.90 |

All three targets are **missed**, and no run is below the bound. The worst seeds are 2096 (2.15), 2040 (1.80), 2092 (1.76), 2058 (1.73), 2050 (1.59) and 2080 (1.54); all but 2058 have racks.
The planner still ordered unshared requests by default (`order_unshared=true`).

## Limits

The upload term counts the uplinks of workers that have exited or not yet started. Where it is tight and
request sizes or arrivals vary, no schedule reaches the floor.
