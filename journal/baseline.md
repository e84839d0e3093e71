# The baseline

The baseline is commit 15bd44c2da3614f5a8e9472b5142b5efc7d6a64c. It already had cut-through
relay, staging on idle holders and the send queue, with BBR and an untuned policy. A comparison with
it therefore shows the gain of the later tuning, not of those mechanisms.

Scale `small`, medians of seeds 21, 22 and 23 (each ratio in parentheses), every output verified,
on 16 cores of a 32-core AMD EPYC virtual machine. [docs/performance.md](../docs/performance.md) has
the method and the commit that ran alternately with it.

| Workload | Ratio | Mean wait (s) | Received / requested | Sent by workers | CPU utilization |
|---|---|---|---|---|---|
| mixed | 1.39 (1.61, 1.39, 1.38) | 13.6 | 1.05 | 0.79 | 0.85 |
| basins | 1.98 (1.98, 2.08, 1.73) | 19.6 | 1.16 | 0.79 | 0.87 |
| hotspot | 1.47 (1.47, 1.54, 1.38) | 17.6 | 1.03 | 0.84 | 0.89 |
| disjoint | 1.03 (1.03, 1.03, 1.03) | 10.8 | 1.03 | 0.02 | 0.49 |
| weak-uplink | 2.03 (2.00, 2.83, 2.03) | 27.7 | 1.02 | 0.21 | 0.25 |
| staggered | 1.05 (1.13, 1.03, 1.05) | 11.1 | 1.05 | 0.77 | 0.64 |
| failover | 1.41 (1.41, 1.46, 1.36) | 14.3 | 1.05 | 0.79 | 0.82 |

A wrong guess: to halve the duration, two runs shared the machine, on the estimate that one needs
about 4 cores. It needs 13 to 16 on `mixed`, `basins`, `hotspot` and `failover`, so the ratios of
both commits include waiting for CPU there.

## The first runs with 6,000 workers on one machine

Scale `wide`, seed 21, `--slowdown 2`, 32 cores, one run each. These commits are later than the tag.

| Commit | Workload (bound) | Result | Sent by the hot holders / hot region |
|---|---|---|---|
| 82e0f72 | mixed (47.5 s) | 2,065 workers incomplete at 130 s, among them all of the hot region | 15.7 |
| 82e0f72 | hotspot (40 s) | No worker complete at 130 s | 16.3 |
| 973473d | hotspot | No worker complete at 200 s | 25.0 |
| d28f1c3 | hotspot | All complete at 100 s | 2.45 |

In the failed runs the uplinks of the two hot holders were saturated throughout. On 973473d the
other links were idle from 150 s on, while the sampled workers lacked about their last 50 kB, and
the busiest scheduler thread never exceeded 37% of a core. The first guess, that partly selected
edge cells were not relayed, was wrong: the collapse ended with d28f1c3, whose changes were measured
only together. Three limit reassignments to a hot holder (5f9d0f9), use one-frame pulls on slow links
(1eed931), and scale the timeouts with the round trip (e0eb3ff).
