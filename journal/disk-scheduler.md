# Reading from a holder's disks

## Problem

Each pull was read on one of 16 threads, with a timeout of 8 s after which it was answered as damaged.

- 16 workers that read 32 MiB each from one emulated hard disk (150 MB/s, 8 ms per seek) took 13 times as
  long as one sequential read. Pulls of 16 KiB and the kernel's read-ahead of 128 KiB made every read a seek.
- A pull of 4,096 short runs needs 33 s of seeks, so a healthy disk was reported as corrupt.
- One blocked file made the whole node unreadable.

## Roofline

A seek costs 1.2 MB of transfer. Spans of 8 MiB therefore take 1.14 times a sequential read, and spans of
2.4 MB the allowed 1.5 times. A gap of up to 512 KiB is cheaper to read than to skip, also on a device
that is limited to 300 operations and 150 MiB per second.

## Design

| Choice | Reason | Rejected |
|---|---|---|
| The receiver names the read-ahead: the dense part of its selection within an aligned 8 MiB | Nothing is read in vain, and the first read is already large | Detecting streams at the holder needs five small reads to ramp up, and overshoots each run of a strided request by 4 MiB. Not built |
| Spans are read into the page cache | No buffers to manage, and much more room | Own span buffers: 2,000 streams would need 16 GB |
| `POSIX_FADV_RANDOM` on a file from its first span on | The kernel's read-ahead would make the next pull look cached, and so continue every stream past the queue in reads of 128 KiB | |
| Sweeps in offset order; a later read waits for the next sweep | Plain C-SCAN follows one stream to the end of its file | |
| The number of concurrent spans is found by trial | A hard disk needs 1, an array or a file server 16. `rotational` is unreliable on virtual disks, and absent on file servers | |
| `cachestat` before a read with `RWF_NOWAIT` | On Linux 7.3 a failed `RWF_NOWAIT` read starts I/O, which is a seek outside the sweep. tmpfs and FUSE do not support that flag | |
| A call that lasts 250 ms loses its slot, and its file gets no further call | A blocked file then costs at most 16 threads and delays no other file | |

A file system that tells nothing about its cache, such as NFS before Linux 6.5, is read directly by up to 16 threads.

## Results

8-core virtual machines, one run each unless two figures are given.

| Case | Before | After |
|---|---|---|
| Emulated hard disk, dense and 5.8 kB runs; time over one sequential read | 13.4, 13.6 | 1.4, 1.4, with 66 and 78 seeks |
| 1 GiB from a block device with 300 operations and 150 MiB per second, read-ahead of 128 KiB; `dd` takes 6.7 s | No output after 30 s | 7.2 s dense, 7.0 s strided |
| The same with a read-ahead of 2,560 KiB | 14.2 s | 8.4 and 7.2 s dense, 7.2 s strided |
| 256 bytes of every 128 KiB of 1 GiB, on the emulated disk | Reported as corrupt | Complete in 18 s |

## Wrong guesses

- *A read with `RWF_NOWAIT`, or from tmpfs, cannot block.* The first version read cached blocks inside the
  connection's task. The chaos checker blocked one file with a fanotify hook, as a virus scanner or a tape
  archive does, and the whole runtime stopped. Such a read now has its own task, is registered like any other call, and may use
  only half of the threads. `block_in_place` would also work, but wakes a second thread for every read.
- *`fstatfs` succeeds on an open file.* A FUSE file system need not implement it, and the first version reported
  such files as corrupt.

## Repeated reads from a throttled device

`bench/datapath/cold_disk.py` reads the same 1 GiB repeatedly, alternately dense and strided, and drops the page cache before each read.
Only the first read was fast. The device's counters showed 15 s of reads of 64 KiB, while the idle nodes' caches grew: the second read
of a line goes through a cache, whose pull had no read-ahead. The stored hashes, the other guess, were not the cause. A receiver now sends its
read-ahead to caches too, and they pass it on. 4-core virtual machine, 300 operations and 150 MiB per second, `dd` 6.7 to 6.8 s:

| Build | Seconds of the successive reads |
|---|---|
| Before | 7.4, 18.8, 23.4, 20.7 |
| After | 7.5, 6.9, 7.0, 6.9, 7.0, 6.9 |

## When a read makes the holder busy

Every read on another thread counted as busy time. Opening a file needs such a thread, so one reader of 100,000 cached files made
their holder a limit, idle nodes cached the files, and later runs took 3.1 s against the 1.6 s of commit 76973b8. A read now counts once it
misses the page cache, or has lasted 20 ms. A limit of 2 ms alone did not stop the caching.

**Open:** on a virtual machine that reclaims idle pages, 0.7% of those files missed the page cache, which is over a tenth of the time. The
caches then still took the files, and a run took up to 3.0 s. A cache serves small files more slowly than their holder.
