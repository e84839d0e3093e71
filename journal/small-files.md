# The CPU time of many small files

## Problem

50,000 files of 4 kB cost a worker 50 µs each, and a node 25 µs. `tar` creates them in 14 to 17 µs. No function had more than 6% of either profile.

## Changes

| End | Change |
|---|---|
| Worker | The [final check](final-check.md) compares a GMAC, without loading a record or building a tree: 12.3 to 11.1 CPU s/GB |
| Worker | One journal write, and one lock of the index, per response. Records by their ID's position in place of a binary search. Relative paths by slicing. A fingerprint that counts directory entries and hashes no name. A progress clock that is written once per millisecond. A partial batch of hashes in one SIMD call. Together: 11.1 to 8.3 |
| Worker | On a local file system, the clock of timestamps replaces the first of two `stat` passes. Not timed by itself |
| Node | `openat2` with `RESOLVE_NO_SYMLINKS` replaces a `readlink` of `/proc/self/fd`, and only a file without a block device needs `fstatfs`. A batch of whole files evicts no open file, looks each copy up once, and needs no future per block. Together: 6.45 to 3.93 |

By the code, a worker now has 7 system calls per file in place of 12, and a node 5 in place of 7.

## Result

CPU seconds per GB to tmpfs, medians of three alternating runs of `bench/datapath/run.py` on an idle machine (AMD EPYC), with 4 cores per end. They include the
changes to the worker's threads and buffers.

| | d4e35c2 | Now | Ratio | Target |
|---|---|---|---|---|
| Worker | 12.09 | 7.72 | 0.64 | 0.6 |
| Node | 5.91 | 3.66 | 0.62 | 0.6 |

On a busy Xeon, without link-time optimization of the new build, the ratios were 0.69 and 0.68.

Both ends [have since met the target](pull-cost.md#results).

## What stands in the way

Two thirds of the worker's time are in the kernel. The final check was 30% of it before the last change: it opens, reads and closes each file, and examines it
once more. Timestamps cannot replace that read. They miss a write between the worker's own and its `fstat`, and on tmpfs every write through a mapping.

On the node, the record of demand for the caches takes about 6%, the registration of each block as a call that may block 4%, and copies in user space 7%.
One call and one buffer per batch would save a part of the last two.
