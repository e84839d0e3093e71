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

A profile of the real thread on `mixed` at scale `wide` is flat, with two exceptions. Neither has been addressed.

- `futex` takes 18%, more than half of it to wake other threads. The leader wakes a connection task for each command. Handing a step's
  outputs to one task would remove most of those calls.
- `Selection::get_extent` and `Extent::find_run` take 12%, probably in cache misses on the selections of sampled relays.
