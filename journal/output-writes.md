# Writing a large output

## Problem

Plain `pwrite` was the largest stage of the receiver's roofline: 0.56 to 0.68 CPU seconds per GB on
tmpfs, against 0.19 for verification. It also does not scale, because a write holds the inode's lock
while it allocates 4 KiB pages. No number of threads could reach 3 GB/s on one tmpfs file.

## Options, in a test program

2 GiB in writes of 1 or 2 MiB, on a 32-core virtual machine (AVX-512, Linux 7.3) under unrelated
load. Single runs, in GB/s, including the final `fdatasync`.

| tmpfs | 1 thread | 4 threads | 8 threads |
|---|---|---|---|
| `pwrite` | 1.6 | 1.5 | 1.3 |
| `mmap` per block, `MADV_POPULATE_WRITE`, copy | 0.8 | 1.3 | 1.2 |
| One mapping, populate, copy, `MADV_DONTNEED` | 0.8 | 2.2 | 3.1 |
| `MADV_COLLAPSE` of each region, then `pwrite` (chosen) | 2.4 to 6.5 | 8.4 to 13.8 | |

| ext4 | 1 thread | 4 threads |
|---|---|---|
| `pwrite` | 2.0 | 2.0 |
| `pwrite`, `sync_file_range` | 3.2 | 2.9 |
| `fallocate`, `pwrite` | 3.5 | 2.8 |
| Both (chosen) | 4.4 | 3.9 |
| `fallocate`, `O_DIRECT` | 1.5 | 2.0 |

Writing through a mapping scales, but costs twice the CPU, and a full disk becomes `SIGBUS`.
`O_DIRECT` is slower, and would make a relay read from the disk. The first attempt at
`MADV_COLLAPSE` gained nothing: every call failed, because the mapping was not aligned to 2 MiB.

## Huge pages are not always cheaper

The first version always asked for huge pages. Two things made it slower than small pages:

- The virtual machine returns free blocks of 2 MiB to its host after two seconds. Touching such a
  block again ran at 0.25 GB/s, while small pages came partly from fragments that the guest had
  kept (0.87 GB/s). Page clearing was then 41% of the worker's profile.
- Each collapse drains the page lists of all cores, so it waits on a busy machine.

The store now collapses 8 MiB at a time, times each call, and after three slow ones uses small pages
unless another thread is already writing. It tries again in one region of 16. The load on that
machine hid the gain of this fallback by itself: three runs took 5.5 to 8.7 s with it, and two took
5.9 to 6.0 s without any huge pages.

## Gain of each hint in `cep get`

2 GiB from four holders on an idle 32-core virtual machine (AVX2), with one hint switched off at a
time. Seconds: median and range of six runs, or of three on one core.

| Output | All hints | Switched off | Time | System CPU time |
|---|---|---|---|---|
| tmpfs | 0.94 (0.91 to 1.14) | Huge pages | 1.38 (1.33 to 1.42) | 1.9 to 3.5 |
| tmpfs, one core | 2.86 (2.66 to 3.09) | Huge pages | 3.71 (3.14 to 3.77) | 0.9 to 1.6 |
| ext4 | 0.90 (0.83 to 1.01) | `fallocate` | 0.96 (0.86 to 1.06) | 1.6 to 2.6 |
| ext4 | | Early writeback | 1.05 (0.99 to 1.10) | unchanged |
| ext4 | | Both | 1.15 (1.07 to 1.28) | 1.6 to 2.4 |

## Many outputs at once

The hints first applied from 128 MiB, because smaller outputs were written by the thread that served the network. Tasks behind an
agent have outputs of tens of MB, and spend most of their time on writing them. A test program in which 64 or 128 processes on 8 cores each
write 32 MiB took these CPU seconds per GB, in two runs:

| tmpfs | | ext4, with `fdatasync` | |
|---|---|---|---|
| `pwrite` | 0.70, 0.68 | `pwrite` | 0.71, 0.64 |
| Huge pages, 8 MiB at a time | 0.56, 0.55 | `fallocate` | 0.64, 0.60 |
| Huge pages, 32 MiB at a time | 0.59, 0.63 | Early writeback | 0.74, 0.73 |
| In-kernel copy from shared memory | 0.63, 0.64 | Both | 0.68, 0.67 |

The hints now apply from 16 MiB. In `bench/one_host.py` with 128 outputs on tmpfs, that took the whole host from 2.18 to 1.94 CPU s/GB on 8 cores
(32 MiB each), and from 2.26 to 2.03 on 2 cores (24 MiB each); medians of three alternating runs. `dd` took 0.90. Before that change, the
threads that receive and write a task's blocks took 1.04, so the rest is the agent's and the start of the processes.

Early writeback costs a tenth more when many processes write. [Later runs on real hosts](host-cpu.md#with-320-tasks-on-real-hosts) changed both thresholds. A download also creates 9 files in its
state directory and syncs 7 times, however small it is.

## Outputs that bypass the page cache

On 100 virtual hosts with 128 tasks each, the first touch of the outputs' pages was a fifth of all samples. Those machines return free memory to their hypervisor.
`experiments/output-writes/modes.c` has 64 processes on 2 cores write 24 MiB each to ext4, with `fdatasync` after every 2 MiB, and then read it. One run each, on a loaded machine whose
free memory stays resident, so without that cost. GB/s and CPU seconds per GB:

| Mode | Writes of 1 MiB | Then a read | Unaligned writes of 110 kB | Then a read |
|---|---|---|---|---|
| `pwrite` | 1.49, 0.42 | 12.0, 0.15 | 1.38, 0.46 | 9.2, 0.17 |
| One sync, at the end | 1.58, 0.35 | 11.4, 0.15 | 1.39, 0.46 | 9.4, 0.17 |
| Early writeback | 1.49, 0.44 | 11.6, 0.16 | 0.34, 0.60 | 10.3, 0.17 |
| `POSIX_FADV_DONTNEED` after each sync | 1.59, 0.44 | 2.5, 0.18 | 1.31, 0.53 | 2.4, 0.19 |
| `RWF_DONTCACHE` | 0.45, 0.43 | 2.2, 0.20 | 0.84, 0.55 | 1.5, 0.33 |
| `O_DIRECT`, with the shared pages at both ends buffered | 0.96, 0.34 | 2.4, 0.19 | 0.49, 0.59 | 1.5, 0.54 |

Large aligned writes gain a tenth, and rarer syncs a sixth at most. `O_DIRECT` saves little between frequent syncs, and loses with the unaligned blocks of a packed stride. Of the three ways to reuse memory,
only the advice keeps the rate, so `cep get --uncached` uses that. On the 100 hosts, plain writes cost 8.5 CPU seconds on new pages and 1.65 on used ones. With the option, the median host took 29.3 s in place of 33 s;
that is one run each, and the second had warm node caches.

**It is off by default.** A program that then reads its output waits for the disk, here four to five times as long, and touches the same number of new pages itself. The cost would only leave the measured interval.
Late children of a relay and a final check without a monitor also read from the disk. It gains if the output is not read soon, or exceeds the memory.
