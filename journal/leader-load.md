# The load of the leader's thread

## Problem

One thread handled attachments, leases, reports, statuses, indexing and dispatch. Under overload its queue grew until it stopped
reading connections, and heartbeats waited behind reports. Each short request paid for a TLS handshake, and 1,065 per second
were sustained on 10 shared cores.

## Changes

The measurements of the single steps were not kept, apart from those in this table.

| Change | Reason |
|---|---|
| Leases and liveness belong to the connection tasks | See [the failure detector](failure-detector.md) |
| One mailbox per session, which merges its reports | The backlog is bounded by the number of sessions |
| A client's sessions share a connection, and its requests reuse source connections | No handshake per request |
| The request table keeps its aggregates | A status, a cancellation and the search for abandoned requests each scanned it |
| The searches for lost cells share a work budget | 128 of them in one step stalled the thread for 200 ms |
| A tick takes several steps above 8,192 receivers | One took 41 ms with 60,000 workers; the longest stall is now 21 to 25 ms |

The planner was not sharded.

## Metadata at full size

`cargo xtask bench metadata`, first 45 s of each job, on a 32-core virtual machine with other load. Each cell has seed 1 on commit
5868407 with the last change above (no LTO), and seed 321 on bc6ddc7. Bold figures miss their target.

| Case | Stall, ms | Reassignment, ms | Rebuild, s | Memory, GB |
|---|---|---|---|---|
| Target | 20 | 200 | 1 | |
| mixed | 4, 16 | 143, 93 | 0.76, 0.58 | 0.6 |
| basins | 8, 7 | **237**, 171 | 0.77, 0.67 | 0.5 |
| 1.16 million files (second run only) | 7 | 156 | **1.11** | 2.9 |
| 50 million irregular ranges | 11, 7 | **946, 570** | **1.82, 1.59** | 2.0 |
| mixed, 4 times the size | 13, 11 | **357, 342** | **2.51, 2.18** | 1.8 |
| Target at 10 times the size | 20 | 500 | 5 | 8 |
| mixed, 10 times the size | **21, 25** | 318, 317 | **6.81, 6.33** | 4.4 |

At 10 times the size the thread is busy for 42 of the 45 s. The load generator yields no makespan, so the ratio is unknown.
The million files took 1.4 GB on commit 76973b8; 2.6 GB are now reached before the planner starts, which was not traced.

## With 6,000 real workers

The thread is the probable limit of `mixed` on [497 machines](real-machines.md): it was 90% busy, and the workers' machines 44% idle.
The cost model is more expensive than the planner before it. In the link model at scale `wide`, on a loaded machine without LTO:

| CPU seconds of the planner | hotspot | mixed | basins |
|---|---|---|---|
| Commit 3e11f37, another seed and machine | 5 to 8 | 9 to 15 | 15 |
| Commit 5868407, seed 301 | 21 | 40 | 70 |

A profile of the real thread on `mixed` at scale `wide` was flat, with two exceptions, which the next section addresses.

- `futex` takes 18%, more than half of it to wake other threads. The leader wakes a connection task for each command. Handing a step's
  outputs to one task would remove most of those calls.
- `Selection::get_extent` and `Extent::find_run` take 12%, probably in cache misses on the selections of sampled relays.

## Cache misses and wake-ups

The searches for routes take 70 to 80% of the planner's time. By source line they are cache misses, and none exceeds 4%.

| Change | Result |
|---|---|
| The searches of extents, selections and segments start at an interpolated index. A selection's only item is inline. The lookups of a receiver's connections have their own loop, and an entry's update skips unchanged counters | Measured together; see the next table. The link model made the same number of assignments and had the same makespan on three workloads |
| One task takes the leader's messages, at most once per millisecond while it is busy | The thread's CPU time per short request was not measurably different. Not measured with thousands of workers, for which it is meant |
| The list of idle caches is kept until a node changes | Its scan and that for excess lines were about 5% of the real thread at scale `wide`. Not measured again |
| A loop that loads the counters of 200 regions before they are indexed | The rebuild was 5% shorter on average in 11 pairs, which also differed in the search of segments. Not kept |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 100 to 92 microseconds per assignment, but the longest stall went from 4 to 15 ms. Not kept |

Microseconds of the leader per assignment in the metadata benchmark, on a loaded machine. Both versions ran at the same time.

| Case | Before | After the first row |
|---|---|---|
| mixed, 2 seeds | 112, 97 | 96, 89 |
| 1.16 million files, 2 seeds | 138, 115 | 103, 97 |
| 50 million irregular ranges, 2 seeds | 150, 145 | 119, 109 |

The reassignment of the irregular case seemed to fall from 770-990 ms to 330-550 ms with this change. It did not: controls on the
change's parent took 397 and 430 ms, so the cause is probably cff3800, which dispatches at every tick of an overloaded leader.

With all changes, seeds 1 and 2, six cases at a time at a load average of 10 to 40. The machine was less loaded than for the first table of this file,
which explains part of the difference.

| Case | Stall, ms | Reassignment, ms | Rebuild, s | Memory, GB |
|---|---|---|---|---|
| mixed | 4, 4 | 118, 85 | 0.62, 0.48 | 0.6 |
| basins | 5, 5 | 166, 159 | 0.63, 0.72 | 0.5 |
| 1.16 million files | 4, 5 | 122, 135 | 0.81, 0.98 | 2.9 |
| 50 million irregular ranges | 6, 5 | **332, 347** | **1.03, 1.00** | 2.1 |
| mixed, 4 times the size | 6, 7 | **358, 356** | **1.49, 1.46** | 1.9 |
| mixed, 10 times the size | 19, 19 | 343, 411 | **5.47**, 4.99 | 4.7 |

Half of a rebuild reads snapshots, and most of the rest creates index entries. The longest stall at 10 times the size is one attachment, probably
that at which the tables of peers double.

## Short requests

`cargo xtask bench requests` offers 10,000 downloads of 4 KiB per second. On an idle 32-core machine, three runs of 8602250 reached 9,993, 9,882 and 9,994 per second, with
a p50 of 11, 61 and 15 ms and a p99 of 129, 343 and 197 ms. Other load decides its result.
On 32 cores with a load average of 28 to 44, nine alternating pairs of runs of 8 s gave:

| Commit | Runs with at least 9,850 per second | Their p99, ms | The slowest run, per second | Client's and leader's CPU per request, microseconds |
|---|---|---|---|---|
| bea72cc | 3 | 379 to 928 | 6,158 | 546 to 751, 307 to 480 |
| With the changes above | 5 | 117 to 449 | 3,810 | 530 to 718, 314 to 460 |

An earlier run of bea72cc had 9,983 per second with a p99 of 120 ms, and 23 ms for the leader's part alone. At a load average of 80, both versions fell to
470 per second, which was not traced. The leader's thread takes about 40 microseconds per request, and is not the limit.
