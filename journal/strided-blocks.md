# The CPU time of strided requests

## Problem

Against a prototype without journal or scheduler, a worker cost 2.0 times as much for runs of 5,800 B at stride 14,400, and 2.6 times for
runs of 640 B at stride 2,880. A node cost 1.6 and 1.4 times as much. Hashing was only 15 to 17% of either profile.

## Roofline of the node

A node stores no hash below 16 KiB, so it reads and hashes the gaps. For runs of 640 B, each requested GB means 4.5 GB of `pread`
(0.6 s), 3.1 GB of hashing (0.8 s), and 1.9 GB of TLS and TCP (0.9 s): 2.3 s. The node took 5.9 s.

## Changes

| End | Cause | Change |
|---|---|---|
| Node | It read the span twice, for the data and for the gaps, and gathered both from a buffer | One read per 256 KiB serves both, and the gaps are hashed in that buffer |
| Node | It sorted the siblings twice, and folded a range set through every level | A bitmap per window. With the largest subtrees first, each level is one contiguous batch |
| Node | It zeroed each buffer before `pread`: 4% | It reads into spare capacity |
| Worker | Each block loaded its neighbors' records for its anchors. A record of 600 kB does not stay in the cache | Blocks above 256 KiB have no anchors, which costs at most 0.3% of their size |
| Worker | A list of 32 bytes per piece, built by a search per piece, and kept with the record | One pass separates requested bytes and edges. Relays derive the pieces from the selection |
| Worker | Verification sorted all its hashes; the journal copied each record twice | The proof is kept in its own order, and written from one buffer |

The list of pieces was also why a stream of `0:2:4:COUNT` took 500 MiB with a window of 16 MiB. It now takes 100 to 114 MiB.

CPU seconds per GB, in consecutive runs on a busy machine, after the [final check](final-check.md) had changed. The changes of one end were not timed separately.

| Runs | Worker | Node |
|---|---|---|
| 5,800 B | 2.21 to 1.81 | 2.59 to 2.19 |
| 640 B | 5.40 to 3.10 | 5.88 to 3.28 |

## Finer hashes: stored, or cached

CPU seconds per requested GB of `Block::encode` alone, after the changes above. The data and the hash files were in the page cache. A cache of
computed hashes has the cost in the last two rows after a hit, and more than that of the first row after a miss.

| Lowest hash | Size | 5,800 B at 14,400 | 640 B at 2,880 | 640 B at 100,000 |
|---|---|---|---|---|
| 16 KiB, in a file (kept) | 0.4% | 1.11 | 2.20 | 16.9 |
| 4 KiB, in a file | 1.6% | 0.95 | 2.25 | 6.3 |
| 1 KiB, in a file | 6.3% | 0.77 | 1.85 | 5.6 |
| 1 KiB, in memory | 6.3% | 0.78 | 1.88 | 4.4 |
| 256 B, in memory | 25% | 0.66 | 1.36 | 3.1 |

Neither is built. For close runs, 16 times the disk space saves 0.35 s/GB, a tenth to a sixth of the node's time, because the gaps are read
anyway. A cache is no faster than a file, and in a fan-out a holder sends most bytes once, so it would seldom hit. For runs that are alone in their group, hashes
from 4 KiB would be 2.7 times as fast. That is the option to take if such requests load the nodes. It needs a new format of the tree files.

## What remains

A node's profile is now hashing (23%), the copy of `pread` (19%) and copies in user space (9%). A mapping would save the second, but a
truncated file would raise `SIGBUS`, and a page fault cannot be made non-blocking. A worker's journal is 55% of a payload of 640 B runs.
Segments that are themselves strided still read their gaps separately, and a worker writes each of their rows with one `pwrite`.

## Result

CPU seconds per GB to tmpfs, medians of three alternating runs of `bench/datapath/run.py` on an idle machine (AMD EPYC), with 4 holders and 4 cores per end.
They include the changes to the worker's threads and buffers. The prototype is built with the new encoder and verifier too.

| Runs | Worker: d4e35c2; now; prototype | Ratio (target 1.4) | Node: d4e35c2; now; prototype | Ratio (target 1.3) |
|---|---|---|---|---|
| 5,800 B | 2.60; 1.65; 1.56 | 1.06 | 2.02; 1.66; 1.39 | 1.19 |
| 640 B | 5.94; 2.69; 2.63 | 1.02 | 4.36; 3.02; 2.62 | 1.15 |
| Dense | 2.13; 1.44; 1.79 | 0.80 | 1.15; 0.98; 0.94 | 1.04 |
