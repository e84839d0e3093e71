# Stages on workers, for selections that overlap in part

## Problem

The family `irregular` has thousands of short runs per worker, drawn at random from a shared region, and scarce holders. In the link model, its seeds 1 to 16
took 1.3 to 4.0 times the bound. Three causes were suspected.

| Cause | Measure | Median of the 16 seeds | Seed 7, the worst |
|---|---|---|---|
| Proofs and whole leaves | The floor over the bound | 1.06 | 1.07 |
| Duplicate copies from the holders | Their bytes over one verifiable copy | 1.6 | 2.8 |
| Idle or uneven links | The rest | About 1.0 | 1.35 |

So it is mostly duplicates. A worker with a density of 0.31 lacks 5% of its bytes after the 8 relays that a route can have, and takes those from the holder.
With 37 workers per region, that is two further copies, and each short remainder needs its own proof.

## Options

The link model, over the class bound. Each row includes those above it.

| Option | Seed 6 | Seed 7 | Seed 13 |
|---|---|---|---|
| Before | 2.94 | 3.48 | 2.75 |
| Workers stage the union of the waiters' selections | 1.66 | 1.49 | 2.07 |
| Holders do not offer the staged cells | 3.01 | 1.43 | 2.62 |
| Neither do other workers | 1.50 | 1.49 | 1.41 |
| Also cells that two workers already have; no route is extended into staged cells; a stage counts as dense | 1.05 | 1.17 | 1.08 |

The third row was a wrong guess. Routes then went through partial relays, whose fallback is the holder again.
Longer routes were not tried: the planner already needed 480 µs per assignment on seed 6. Stages on nodes cannot help, because their uplinks are the bottleneck.

**When to stage.** A stage costs its host a download of 1 / sharing times its own request, a hop, and the stage ends when its host exits.
With holders that are 30 times faster, unconditional stages took seed 7 from 1.12 to 2.13, and seed 10 from 1.11 to 1.55.

| Condition | Seed 7 | Seed 13 | With fast holders: seeds 7, 10 |
|---|---|---|---|
| The holder's price is at least 1.5 | 1.85 | 1.53 | Not run |
| The host's links have slack, by the estimated rates | 1.73 | 1.74 | Not run |
| None, but a stage sends at most twice its host's request | 1.41 | Not run | 2.13, 1.55 |
| **That, and the holder reports a saturated uplink** | 1.62 | 1.45 | 1.12, 1.13 |

The prices and rates are probably wrong in just this case: workers that wait measure low rates. Saturation is measured at the holder, but only after about half a second.

## On new seeds

`compare.py irregular --seeds 101-130 --systems on@model off@model:set=union_stages=false`, commit 501c5b34. The model is deterministic, so each seed ran once.

| Minimum / p50 / p90 / maximum | With stages on workers | Without |
|---|---|---|
| Over the class bound | 1.08 / 1.21 / 1.43 / 2.93 | 1.18 / 1.58 / 3.03 / 3.84 |
| Over the floor | 1.13 / 1.29 / 1.59 / 3.09 | 1.21 / 1.59 / 3.16 / 4.15 |
| The holders' bytes over one verifiable copy | 1.13 / 1.27 / 1.87 / 2.15 | 1.19 / 1.64 / 2.88 / 5.15 |

With stages, 27 seeds are over 5% faster, and none is over 5% slower. They hardly help on the two worst, which have not been analyzed: seed 124 takes 2.93 times the class bound
(3.27 without), and seed 121 takes 2.74 (2.68). The next is seed 101, with 1.64.

## What stands in the way

- The first assignments precede the stages, and holders still send 1.2 to 1.4 copies.
- A worker that finishes ends its stages. Nothing makes it wait for them.
- Agents, streams and reads into memory host no stages, and the fault simulator has none on workers.
- With cells above 64 MiB, as in a version of 30 TB, no cell fits a worker's limit.

A change to the planner that assumed stages only on nodes made the leader panic. `union_stage_hosts_fail.py` first passed all the same, only 30 s later. It now checks that no server exits.
