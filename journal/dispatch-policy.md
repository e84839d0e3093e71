# The dispatch policy

## Problem

The makespan should be within 1.15 times the lower bound on unknown workloads, without configured
link rates, and with about 60 control messages per request in each direction.

Unless marked *real*, a figure is makespan over bound in the link model at scale `small`. Trials
used seeds 11 and 12; the first two tables use the mean of seeds 21 to 23, which were not
used for tuning. They precede the sections from "The last receivers" on, which use seeds 31 to 33. Differences below 0.02 are noise.

## What each part gains

One change at a time. The mean wait in seconds is in parentheses.

| Change | mixed | hotspot | basins | disjoint | weak-uplink | degraded-holders |
|---|---|---|---|---|---|---|
| None | 1.14 (11.5) | 1.04 (12.8) | 1.17 (10.7) | 1.02 (8.4) | 1.14 (18.6) | 1.08 (15.4) |
| `staging=false` | 1.14 | **1.13** | 1.17 | 1.02 | **3.50** | 1.09 |
| `first_copy_flow=false` | 1.14 | 1.04 | 1.17 | **1.17 (13.4)** | 1.13 | **1.28 (18.1)** |
| `critical_weight=0,overbooking=1` | **1.36** | 1.04 | **1.27** | **1.11** | 1.13 | 1.07 |
| `cut_through=false` | 1.15 | **1.07** | 1.17 | 1.02 | **1.19** | 1.10 |
| `shortest_weight=0` | 1.14 | 1.05 | 1.17 | 1.01 (**12.1**) | 1.11 | 1.09 |
| `sharing=false` | 1.14 | 1.05 | 1.17 | 1.01 | 1.15 | 1.09 |
| `connection_cost=0` | 1.14 | 1.05 | 1.17 | 1.02 | 1.10 | 1.07 |
| `rarity_cost=0` | 1.14 | 1.04 | 1.17 | 1.02 | 1.13 | 1.10 |
| `round_count=90` (1.7 times the messages) | 1.14 | 1.02 | 1.17 | 1.02 | 1.09 | 1.08 |

- Without the flow the planner also loses its estimate of the holders' remaining time, so that row
  overstates what the flow's choice of replica gains.
- `mixed` and `basins` are close to the floor that proofs set. In the worst `mixed` run (1.20), the
  last worker's wire bytes alone took 1.15 times the bound.
- Sharing, connection affinity and rarest-first gain nothing measurable here. They stay for what
  these runs lack: links that slow down, the CPU cost of handshakes, and workers that exit early.
  `connection_cost=0` even gains 0.04 on `weak-uplink`.

## Trade-offs, both built

| Design | mixed | hotspot | basins | disjoint | weak-uplink | degraded-holders |
|---|---|---|---|---|---|---|
| Default: central choice, shortest makespan | 1.14 (11.5) | 1.04 (12.8) | 1.17 (10.7) | 1.02 (8.4) | 1.14 (18.6) | 1.08 (15.4) |
| `minimize_mean_wait=true` | 1.40 (11.2) | 1.06 (12.9) | 1.32 (10.5) | 1.12 (8.2) | 1.26 (18.7) | 1.10 (14.6) |
| `peer_local_choice=true,relay_rounds=4,receiver_rounds=4` | 1.34 (14.3) | 1.18 (14.6) | 1.16 (13.3) | 1.07 (8.7) | 1.63 (27.8) | 1.27 (22.7) |

Shortest-first gains at most 5% of the mean wait and costs up to 0.26. With two relays per
assignment the planner no longer knows which link carries the bytes, and it issues about twice the
assignments. That variant was run with one pair of limits only.

## Trials, in order

| Trial | Result |
|---|---|
| First version: four priority classes, sources serve pulls in order of arrival, download rate = observed peak | mixed 1.26, hotspot 1.09, basins 1.46, weak-uplink 1.71, mean wait on disjoint 11.4 s |
| The true download rates, as an oracle | weak-uplink 1.23, hotspot 1.03, disjoint 8.6 s. A starved receiver looked slow, so it got little work and stayed starved. Links are now presumed typical |
| Sources serve by rank, not by arrival | mixed 1.19, basins 1.37, weak-uplink 1.34, but hotspot 1.24 |
| One priority for all bulk assignments | mixed 1.17 to 1.10, basins 1.37 to 1.21 |
| Cut-through only from a parent assignment that is on time; depth at most 4 | No more outliers of 1.26 on hotspot, but a slower start: mixed 1.15, hotspot 1.13 |
| Depth 16, and rounds that start at a quarter of their length | mixed 1.11, hotspot 1.05 (1.15 and 1.08 without the short rounds) |
| Also trying the newest relays of a region | No gain; removed |
| Rounds that shrink at the end | weak-uplink 1.19 to 1.15 |
| A receiver's limit grows with its urgency | weak-uplink 1.21 to 1.15; twice the slope gained nothing |
| A holder without slack sends a cell to a dense request before a sparse one | degraded-holders 1.20 to 1.18 |
| Up to three fallbacks per assignment in place of one | basins: 352 to 272 assignments per request at the same makespan |

## Wrong guesses

- **Priorities by deadline help.** They were the largest loss. An assignment issued while its
  receiver still had slack waited for up to 50 rounds behind newer ones at a saturated source, and
  so did its children. Urgency now acts only on admission and on the order of first copies.
- **A peer's busy time is its utilization.** On the real testbed, links of 10 and 4 MB/s were
  estimated at 15 and 6 MB/s, because the kernel's queue hides short waits. Using the 0.3rd power of
  the busy share, together with an earlier start of staging and the two changes of rounds and limits
  above, took `weak-uplink` from 1.48 to 1.32 (*real*, one run each).
- **The edges of a hot range are negligible.** At scale `wide`, 6,000 slightly different ranges fell
  back to the two hot holders for their first and last cell, ahead of all first copies, and the job
  stopped after 5 s. There the remainder now comes from a relay that has all of it.
- **Cut-through is needed at scale `wide`.** With blocks of 80 ms and assignments of three cells it
  built chains that waited for seconds: hotspot 1.22 with it, 1.25 at depth 3, and 1.16 without. It
  is now used from six blocks per assignment on, and newly held cells are offered at once instead.
- **An idle receiver should get work after 10 s.** At 120 TB that is one round, and 2,000 workers
  were all sent to the two hot holders. The timeout is now in rounds, and the source has a limit.
- **A replacement needs no load limit.** On the real testbed at scale `wide`, `hotspot` did not finish:
  the two hot holders sent 16 times the region. The model, which loses no packets, did not show it.
  Failed cells went to those holders whatever their backlog, and a suspended relay ranked below them.
  A hot holder now takes at most 32 assignments, except for those of a source known to be dead.
  Applying the limit to those too raised the time of reassignment from 0.12 s to 16 s.
- **The start at 120 TB is slow because urgent receivers refuse small assignments.** Allowing 48 of
  them in place of 12 gained nothing. Without cut-through, each doubling waits for a report.

## The leader's CPU time

With its CPU time on the virtual clock, the first version reached 4.8 on `mixed` at scale `wide`,
using 99 s of CPU. A later one reached 1.11 on that kind of input with seed 11 and about 1.3 with
seed 21, using 12 to 18 s. These changes were measured together:

- A holder remembers its best regions and re-evaluates only those that could still be best.
- Each pair of a request and a sparse first copy is compared once, not at every search.
- A region's lists carry copies of the masks, and a relay is dropped as soon as its cost exceeds the best.
- An offer evaluates one relay, not a whole search. Searches shrink above 1,500 requests, and
  periodic ones are limited to 5,000 per second.
- Rounds lengthen while the dispatcher has a standing queue. Before that, late commands made
  assignments late, which caused more searches, and throughput collapsed.

A second profile was flat: nearly every sample was a cache miss, about 200 per assignment. The times
below are from a shared machine and vary by a fifth.

| Change | Effect |
|---|---|
| A compact table of uplinks, each region's holders and classes cached, relays evaluated from the least loaded one on | 120 TB, first 45 s: 17.1 to 13.2 s. At `wide` no more than the noise |
| An assignment extends over earlier regions too. Extending only forward left half of every run as a fragment | 218 to 173 assignments per request (mean of mixed, basins, chunks and weak-uplink), same ratios |
| Assignments of 0.9 rounds in place of 0.6 | hotspot `wide`: 104 to 79 per request at the same ratio. weak-uplink `small` rose from 1.14 to 1.23, so the size now grows with the number of requests |
| A search stops after two regions with a relay, not three | Same ratios. After one: hotspot `wide` 1.13 to 1.14, with more connections |
| An overloaded leader's longer rounds no longer turn cut-through on | That made hotspot `wide` bistable: 1.12 or 1.30 to 1.33 on the same input |

With all changes of the following sections, three runs each of seed 41, old and new at the same time
(the old one in the earlier link model):

| | Old: CPU, ratio | New: CPU, ratio |
|---|---|---|
| hotspot `wide` | 10.7 to 13.4 s, 1.14 to 1.29 | 7.0 to 8.1 s, 1.15 |
| mixed `wide` | 14.8 to 19.3 s, 1.38 to 1.50 | 8.7 to 14.5 s, 1.23 |
| 120 TB, first 45 s | 14.5 to 17.3 s; rebuild 0.78 to 1.13 s | 10.6 s; rebuild 0.67 to 0.76 s |

## The last receivers

Dividing each late worker's wire bytes by its link rate showed that `mixed`, `basins`, `staggered` and
`strided-holders` end with a strided request whose link was full from the start. No policy helps those.
`chunks` and `mixed` at `wide` ended with dense requests for cells that nobody else needs.

| Trial | Result |
|---|---|
| Guess: a sample of 8 misses the only useful relay among 1,000. Scan up to 128 masks for usable ones | mixed `wide` 1.35 to 1.38. Wrong, but kept, since it finds the first relays of a hot region |
| Guess: the limit on a receiver's first copies is too low. Double it with urgency | chunks 1.21 to 1.19; removed |
| An urgent receiver overbooks holders until its queue is full, not only to 60% of it | chunks 1.21 to 1.06. Behind a backlog of 2.5 rounds, 60% of a queue gives 60% of the link |
| The same for all cells | weak-uplink 1.14 to 1.20: workers kept the hot holders above their limit, so those never chose the stages. It now applies below 16 waiters |
| Cells are reserved for dense requests only against densities below 0.5, and not against late requests | With the overbooking, mixed `wide` 1.38 to 1.20. A request of density 0.9 had waited for a dense one with slack |
| `holder_rounds=1.8` instead | chunks 1.09, with 14% more messages |
| Stage sizes round their running sum. Rounding each up left 30 of 398 holders without a stage | weak-uplink `wide` 1.34 to 1.28 (1.25 to 1.35 over later runs) |
| Each stage gets interleaved slices, so that it has some cells early | weak-uplink `wide`: p99 wait 41.2 to 40.6 s, same makespan; removed |

One run of mixed `wide` ended at 1.8: one worker got a cell every 4 s, which is the idle
timeout, from holders without load. On 1,000 machines, hundreds of workers waited up to 59 s for their
last bytes (*real*). Cells that a relay has lacked now skip that timeout, a receiver waits for it only
once, and the limits of the source grow with the wait. The case is too rare for a measured gain.

## Connections

A handshake was a fifth of a worker's CPU time at scale `wide` (*real*). In the model, hotspot `wide`
opened 36 connections per worker, 80% of them in the first 4 s, when relays hold few cells and
assignments have one.

| Trial, hotspot `wide` | Connections | Ratio |
|---|---|---|
| No limit | 36 | 1.135 |
| `connection_cost=2` | 31 | 1.13 |
| First rounds of 0.6 in place of 0.25 of their length | 44 | 1.15 |
| 6 connections, and more in proportion to the received bytes | 15 | 1.22: workers with poor neighbors fell behind |
| One more every 2 rounds while underfilled | 16 | 1.12 |
| The same limit for stages too | 12 | 1.15 to 1.23, and weak-uplink `small` 1.22 |
| Chosen: every 1.5 rounds, stages and late receivers exempt | 15 | 1.12 |

The first version counted all of a receiver's connections. At a tenth of 120 TB the ratio rose from
1.06 to 1.26: the least loaded connections were workers that had nothing of the region, so receivers
took extra copies from the holders. Counting only the connections that relay the region gives 1.08,
and no limit for rounds above 4 s gives 1.06.

## The longest round

At 120 TB, the hot workers' links were only 75% to 90% busy from 240 to 720 s, while rounds grew to
30 s. A new cell waits in a queue at each of about 11 doublings, so too few cells were in circulation.
One run each; identical runs differ by about 0.02.

| Change | Ratio |
|---|---|
| None | 1.13 |
| Queues of 3.2 rounds (guess: the links are short of work) | 1.26 |
| `rarity_cost=1` | 1.22 |
| Assignments of 0.6 or 1.2 rounds in place of 0.9 | 1.19, 1.16 |
| First rounds of 0.1 or 0.5 of their length | 1.17, 1.13 |
| `relay_rounds=2` | 1.15 |
| Rounds of at most 22 s, and queues of 2 rounds | 1.10 |
| Chosen: rounds of at most 18 s, which changes no shorter job | 1.11, with 15% more messages |

## Reassignment under overload

Reassignment took 17 to 32 s with irregular ranges and at four times the size. Orphans were already
served first, but their commands were not always sent: first copies, and replacements made while
handling a report, waited for their receiver's turn in a queue that was served only when no holder was
queued. Those are now sent at once, and receivers get a share of every step. Commands per request in
the first 45 s of the irregular case rose from 3 to 24. Reassignment fell to 0.8 s only together with
the credit of estimates in [the index](demand-index.md), which ended the overload.

## The late workers of real runs

A trace of every assignment and report showed which workers were last. *Real* runs used the testbed at
a sixteenth to a quarter of scale `wide` with its rates, each on a virtual machine with 8 cores, and seeds 41
to 43. The machines differ in speed by up to a factor of 2, so saturated runs differ by 0.1 or more.

**Rates that were too high.** On `mixed` and `basins`, nearly every late worker had an estimate of 124 to
227 kB/s for a link of 100 kB/s. Its first rate sample had included a burst, and the planner kept the
highest report. It therefore became urgent too late, and then downloaded at its full rate to the end.
The link model has no bursts, so it never showed this.

| Change (*real*, 375 workers, mean of three seeds) | mixed | basins |
|---|---|---|
| None | 1.19 | 1.43 |
| Reports replace the peak during a worker's first 250 kB | 1.18 | 1.44 |
| Urgency uses at most the typical rate | | 1.42 |
| Chosen: the peak always decays to the latest report, which removes a condition | 1.17 | 1.40 |

A worker with `--download-limit` also reports at most that limit. Its gain alone was not measured.

**Unequal shares.** On `weak-uplink` the median worker ended at 1.15 and the last at 1.68. Saturated
sources serve each receiver in proportion to its assigned work, and that limit only grew with urgency.
The laggards were also the workers that had relayed most: one frame of 8 kB blocks an uplink of
20 kB/s for 0.4 s, and their own pulls wait behind it.

| Change (250 workers, two seeds) | *Real* | Model, `wide` |
|---|---|---|
| None | 1.68 | 1.40 |
| Eight planner settings, one at a time | 1.61 to 1.73 | |
| Guess: the window is too small. Its horizon counts 1 s of uplink delay, or deferred pulls count less | 1.73, 1.68 | |
| A lowered rate estimate recovers by 10% per round (slowdown 2, where none gives 1.71) | 1.71 | 1.31 |
| No worker with a weak uplink relays | 1.64 | |
| A receiver's limit also falls with its slack, to half | 1.62 | 1.23 |
| Laggards with a weak uplink do not relay | 1.58 | 1.51 |
| Chosen: the last two together | 1.43; 1.45 at slowdown 2 | 1.23 |

The smaller limit changes the other workloads at scale `small` by less than 0.015, with up to 10% fewer
assignments. With it, the recovering estimate costs 0.04 in the model and was dropped. Without stages,
the rule for laggards costs 3% on `weak-uplink` `small`.

**Long waits for a byte.** With rates divided by 6, rounds take 3 s and the idle timeout 24 s, so workers
pulled directly first. A shorter timeout would not suffice, since an assignment also waits for its
source's backlog. A stalled receiver now gets one cell at the lowest rank. In the model, the longest
wait on `disjoint` fell from 30 to 21 s and the p90 from 24 to 13 s, for 0.02 of the ratio. At 120 TB it
costs 0.01 (1.114 to 1.124, three seeds). Lower limits on its source gained nothing.

A new leader restarted that wait, so after a pause of all schedulers for 25 s a worker got its next byte
only 10 s after their return (*real*). The snapshot now carries the idle time. The keep-alive waits 1 s
for the relays to attach, and a hot holder's limit applies to it for 8 s. In the model, with the leader
absent for 1 and for 12 s, five workloads at `small` and two at `wide` changed by at most 0.01, except
`weak-uplink` after 12 s: 1.92 to 1.95 (one seed).

**A leader without CPU time.** With 1,500 workers on 8 cores, 7 of 12 runs collapsed, while all 9
completed with the schedulers at a higher priority. The leader's thread ran one planner step per
batch of up to 512 events, so a starved thread read reports and assigned almost nothing. With one step
per two events, 12 of 12 runs completed at normal priority, against 7 of 12 controls.

That has a cost where the leader's own core is saturated, because reports then queue. Neither
compromise prevented the collapse, so the product keeps one step per two events.

| Steps per batch | Starved runs that collapsed (*real*) | `mixed` `fleet` (model) | Reassignment at 4 times 120 TB (model, slow cores) |
|---|---|---|---|
| One | 5 of 12 | 1.59 | 0.5 s; once 2.6 s |
| One per 2 events | 0 of 24 | 2.05 | 10 and 30 s |
| One per 8 events | 4 of 12 | 1.62 | 0.6 s |
| One per 2 events, but one after a full batch | 8 of 12 | | 0.5 s |

**Deaths in that queue.** We blamed the 31.5 s of reassignment at 4 times the size on deaths that wait
behind reports. A trace showed two separate faults, and the figure measured only the second.

- The queue reached 60,000 events, and deaths waited there for 7 to 11 s (a build without LTO, whose planner
  is half as fast). The model started its timer only when it dequeued the death. A closed connection now
  bypasses the queue, orphans are replaced before the next batch, and each step's commands leave at once.
  The model times from the death's arrival, and uses the real batch of 512 events in place of 64.
- The long times were single assignments that the planner had forgotten. An overloaded dispatcher left
  them unsent for seconds; a snapshot then sent them, and also dropped them as older than 1 s.

| Change (model, first 45 s, one concurrent run each) | basins | irregular | 4 times the size |
|---|---|---|---|
| None, timed from the dequeue | 207 ms | 732 ms | 184 ms; 8 to 31.5 s in other runs |
| The bypass, timed from the arrival | 126 ms; 283 ms under load | 281 ms; 337 ms | 32 s twice |
| Also keeping unsent assignments | | | 242 and 260 ms (two seeds) |

With the planner's CPU time, the bypass changed the ratios of five workloads at `small` by -0.03 to 0, and
of three at `wide` by +0.01 to +0.02 (one run each). Counting no steps for the holders' upload reports
moved 7 to 13% more bytes in the first 45 s of the two saturated cases. It was not kept, because it plans less
per event and the starved runs were not repeated. The queue grows because filling all holders takes 14 s
of planning in that slow build, in steps of 2 ms, while an event takes 2 to 40 µs.

**Overload at scale `fleet`** (model, a slow machine). An overloaded leader's rounds exceeded 4 s, which
lifted the connection limit and made searches larger still. Keeping the limit took `hotspot` from 1.40 to
1.33, from 78 to 26 connections and from 53 to 32 s of CPU (six pairs of runs, each on one machine).

| Other trial | Result |
|---|---|
| `rarity_cost=0` | Seemed to take `hotspot` `fleet` from 1.41 to 1.16. That was a faster machine; paired runs show no gain |
| No cut-through under overload | No gain beyond the spread between machines |
| Six fallbacks per assignment in place of three | `mixed` `fleet` 1.57 to 1.51, within the spread. Not kept |
| Double pulls on slow links too while timers are late | `basins` 1.73 to 1.61 with 750 workers, but 1.74 to 1.84 with 1,500 at slowdown 5. Not kept |

## Not solved

- `mixed` at scale `fleet` needs more CPU than one slow core has: 1.8 to 2.4 with the planner's time,
  1.22 without. Its last workers select a narrow basin of the whole dataset, in assignments of 50 to 100 kB.
- Messages exceed the aim of 60 where a receiver is short of sources, since it then reports at the
  end of every assignment. `round_count=38` saves a tenth of them and costs 0.01 to 0.025. Holding a
  first copy back until the receiver's next report saves 7% of the commands; it was not kept, since it
  can leave a holder idle.
- Two of about 25 full-size runs had one orphan that took seconds (1.9 and 3.6 s). Runs with tracing
  did not reproduce it. They did show that the model also times orphans which a block in flight completes.
- disjoint `wide` went from 1.05 to 1.10 on seed 41: 0.025 comes from the larger assignments, and most
  of the rest came with the worker's own windows and rate meter in the model. The typical download
  rate then reads 105 of 200 kB/s, probably because a sample includes a starved receiver's idle time.
- `basins` at scale `wide` stays above 1.5. The holders are saturated throughout, with first copies,
  fallbacks for edges and handshakes. Relays as fallbacks have not been tried.
