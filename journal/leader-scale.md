# The leader with 128,000 tasks

The figures with agents are for those that merge only overlapping tasks. [Later work](planner-effort.md) has one receiver per host.

## Problem

`cargo xtask bench control` has 1,000 hosts of 128 tasks and 400 holders at 100 Gbit/s in racks, 50 users, and 200 jobs on 0.9 PB. Half of the
tasks read one version of 120 TB with `mixed` selections. A request has about 8 GB, and the busiest link needs 111 s. `--model` runs one leader in
the benchmark's process, and prints the time of each of its calls.

At commit 5aa9650d the leader acknowledged all requests in 6 s, and then issued 7 to 100 assignments per second. With 12,800 tasks, of which some read
most of a small version, it was saturated at 3,000 per second, and a third had finished after 150 s.

Unless stated otherwise, figures are single runs without LTO on a 32-core virtual machine with a load average of 30 to 120. That about doubles CPU times.

## Causes and changes

| Cause | Change | Effect |
|---|---|---|
| Each tick summed the first copies of every holder over every version, once per version. It took longer than its interval | One sum per tick; stages for 4 versions per tick; an interval of 10 µs per receiver | Measured together with the next four rows: from 7 to 18,000 assignments per second. A tick takes 50 ms in 1.3 s |
| No search ran until all demand was indexed | A search waits for at most 0.25 s | |
| Each version's flow had its own pause | All flows share one budget of steps | |
| A holder sampled 4 of 200 versions, and stores 12 | It samples its own | |
| Searches scanned up to 512 relays, or all 21,000 of a hot region, with two cache misses each | Sizes shrink beyond 6,000 requests | 23 µs per successful search |
| A round is 1/45 of a download at the task's own rate, here 0.2 s | Stretched rounds, one assignment per receiver | See the next table |
| Offers of relays failed 3 of 4 times, and second sources were 13% of the assignments | Offers only to idle receivers; sharing after 4 rounds | Both from 31% to 5% of the thread |
| The list of lost cells visited every entry every 2 s | It is skipped while the storage is unchanged | Not measured by itself |
| A worker that waited 3 s for the leader sent a snapshot. That was indexed again, and discarded the assignments issued meanwhile | The snapshot waits 3 report intervals; equal cells are not indexed again | 589,000 to 325,000 snapshots in the first minute, and 7,000 to 12,500 assignments per second |
| A new leader counted only the requests that it had read, and chose rounds of 50 ms | Attachments overtake reports, and count at once | Not measured by itself |
| Each call's task had the size of the largest call | The large futures are boxed | 5.8 to 3.9 GB, in runs that also differ in LTO and the row above |

The first 25 s with 16,000 tasks, planned as if they were 128,000. Holders served first come, first served in these runs.

| Policy in a stretched round | Assignments per request | Delivered | Leader's CPU s |
|---|---|---|---|
| Assignments of the receiver's lead at its needed rate | 9.9 | 46% | 13.6 |
| And a further budget for an idle receiver's first copies | 9.1 | 45% | 12.0 |
| Assignments of a round at the link's rate instead | 7.7 | 45% | 10.9 |
| And one at a time, extended without a look for nearer relays | 4.7 | 42% | 6.7 |
| And a preference for whole assignments, with rounds of 6.4 s | 3.9 | 39% | 5.6 |
| And holders extend over cells that have a copy (not kept: their links were busy for 109 s in a whole run that needs about 80) | 3.6 | 40% | 5.4 |

Below 6,000 requests the policy is unchanged. On seeds 901 to 916 of the family, the changes up to the list of lost cells leave the ratios over the class bound at
1.06 / 1.28 / 2.97 (p50 / p90 / maximum), against 1.06 / 1.33 / 2.93. The later ones were not run on the family.

## Result

Three real schedulers, LTO, an otherwise idle 32-core machine that ran three of these cases at a time, each once. The faults are at 22 s and 32 s.

| | Target | Without agents | With agents (70,740 receivers) |
|---|---|---|---|
| Last acknowledgement, two runs | 10 s | 3.5, **10.4** s | 7.9, 8.4 s |
| Leader's thread after 20 s | 60% | **85, 97%** | **69, 73%** |
| First assignment, p50; p99 | 2 s at p99 | 13 to 17; **25 to 26** s | 7 to 8; **15 to 16** s |
| New sources after the kill of 1% of the hosts and 2% of the holders | 0.3 s | 0.13 s | 0.13 s |
| All sessions attached to a new leader | 2 s, and planned | **2.4** s | **2.7** s |
| Completion: p50, p90, last (busiest link: 111 to 113 s) | | 87% within 200 s | 104, 166, 190 s |
| Assignments; reports per request | | 18; 39 | 12; 32 |
| Leader's peak memory | | 4.2 GB | 3.1 GB |

Reading and indexing the snapshots takes a new leader several seconds more. In `--model` on the loaded machine, the thread stays at 90 to 96% for the
first minute, with or without agents: 79% of it in steps, 13% in reports and 6% in snapshots.

## What stands in the way

- **An assignment costs 50 to 90 µs in all,** of which the search is about half, and the profile is flat: cache misses on relays' selections, and `malloc`.
  60% of a thread for 100 s allow about 8 per request. A depth band alone spans 8 to 30 extents of holders, and an assignment has one holder.
- **Reports wait 4 s or more in the inbox,** which the overload factor does not see, since it measures only the dispatcher's queue. A receiver with one
  assignment is idle meanwhile, so the holders were 85% busy in the first minute. The requests of a hot region need about 12 such round trips, and finish late.
- **The first pass** takes 7 µs to attach, 13 µs for a snapshot, 7 to 30 µs to index and about 30 µs to assign. 2 s allow 15 µs in all.
- **Cells are sized by the version.** A request for half of a version of 17 GB has 4,000 regions, and indexing them dominated the run of 12,800 tasks.
  The benchmark's hot jobs now read versions of 4.5 TB. Without agents, that case is still expensive.
- **The end of a job** has 4 to 8 times the assignments per second of its middle, since the remaining cells are scattered over relays.

Parallel searches with one commit thread were not built. From the shares above they would gain about 2 times, and a thread per group of versions
at most 2 times more. Assignments that name a holder per extent would cut the number that no thread count can.

## Wrong guesses

- A small copy of the benchmark does not predict the large one. Its cells are smaller, and its leader answers at once: hot regions finished in 13 s there.
- Holders that serve first come, first served made the planner, which expects a fair queue per job, see late assignments everywhere.

## Memory in a soak

`bench requests --mode session` at 2,000 per second for 7 minutes, without removals of versions, on an overloaded machine: the leader had 259 MB once the
table of ended requests was full, 280 MB after 4 minutes, and 281 MB at the end. With `MALLOC_ARENA_MAX=2` and a fixed `mmap` threshold it rose from 339
to 616 MB, so the figure depends on the allocator. Every table of the leader that is keyed by a request was read, and is pruned; that of the origins
only when it has doubled. This does not rule out a slow leak.
