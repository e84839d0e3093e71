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
- A pull covered one run of cells, so a depth band took 3,000 pulls. A pull now spans the gaps that
  the receiver does not need, which saves 30% of the pulls at full size. Most of the rest go to fallbacks.
- Listing a dead source's orphans sorted every receiver's assignments: 14% of the model's time in the
  first 45 s, and over 40% at four times the size.
- A handshake took two bare round trips. On a full link each waits in the receiver's queue, which made
  new connections look free.
- The windows and report rules were copies of the worker's, and had drifted. The model now uses the
  worker's own types, with sizes scaled to its blocks.

## What it does not show

TCP (incast, slow start, retransmission), disks, the CPU of workers and holders, and the leader's
cost of encoding and encrypting messages. A pull is at least one cell, although a slow worker's is
half of one.
