# The model of link rates

## Problem

A policy trial on the testbed needs root, 20 cores and about a minute, and scale `full` cannot run
there at all.

## Options

| Option | Result |
|---|---|
| Max-min fair rates, recomputed in time steps | Not built. A step must be shorter than one block (4 to 80 ms) to show the delay of a cut-through chain, and the real worker shares its link by windows and priorities, not equally |
| The real worker state machine without payload | Not built. Its pulls are at most 4 MiB, so scale `full` would need over a billion of them |
| Discrete events per block of whole cells, with the worker's windows and report rules | Chosen |

Blocks are 16 KiB, as in the real worker, unless the largest request would have more than 1,024 of
them. Then blocks and the worker's timeouts grow together. Partial relays are exact, since the
remainder of a block is the symbolic difference of two extents.

The bound is computed without expansion. At scale `small` it equals that of `bound.py` on the three
workloads that were compared: 12.5 s for `mixed`, 17.2 s for `weak-uplink` and 24.7 s for `staggered`.

## Mistakes

- Every delivery at a relay re-examined all of its deferred pulls, and all pulls of all assignments.
  At a tenth of the full size, those scans were 58% of the samples of a profile. Examining only the
  pulls that overlap the delivery, and counting pulls per assignment, left 12%.
- Snapshots were built when a worker sent them. A saturated leader then had thousands in its queue,
  and the peak memory measured the model rather than the planner. They are now built when read.

## What it does not show

TCP (incast, slow start, retransmission), disks, the CPU of workers and holders, and the leader's
cost of encoding and encrypting messages. The receiver's constants are copies of the real worker's
and must follow them.
