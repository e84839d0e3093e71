# Pulls or streams, and the CPU time per byte

## Problem

A fan-out at 4 MB/s per worker took 30 CPU seconds per GB, and at 1 Gbit/s 5 to 8 in the workers alone. The plan was to
replace pulls by streams with credit, one event loop per peer, and one client for direct and scheduled reads.

## Roofline

| Rate | Floor of a worker that also relays, in CPU seconds per GB |
|---|---|
| 1 Gbit/s | TCP in and out 0.7, AES-GCM both ways 0.2, verification 0.2, the write and the relay's read 0.5: 1.6. On virtual machines that return free memory to their host, plain TCP with a write takes 2.4 to 4.9 |
| 4 MB/s on the testbed | Plain TCP with a write takes 13 to 19 on the whole machine, most of it in the kernel's shaping and forwarding |

## Why pulls stayed

A trace of one worker at 4 MB/s showed 3.8 wake-ups and 6.8 `recvfrom` calls per pull of 32 KiB, and one request. The
wake-ups came from packets, and the calls from rustls, which reads 4 KiB at a time. A stream removes neither. It
replaces the request by a grant of credit, which must be about as frequent, because the window is only five pulls. It also cannot
use the hashes that came from other sources. So streams were not built, and the costs below the protocol were removed. A pull now takes 2.3
wake-ups and 2.1 `recvfrom` calls, on a worker that also relays one.

## Each change

`hotspot` at scale `small` on an idle 32-core virtual machine, one run each. CPU seconds per GB, of the machine and of the workers.

| Variant | Ratio | Machine | Workers |
|---|---|---|---|
| Before, two other seeds on another machine | 1.10, 1.11 | 31.9, 32.4 | 22.2, 22.5 |
| One task per connection, proofs folded in place, one read per backlog; not measured separately | 1.10 | 32.9 | 22.8 |
| Also `SO_RCVLOWAT` for the rest of a frame, whose header has its own TLS record (kept) | 1.11 | 28.5 | 19.3 |
| Also pulls of at least 32 KiB | 1.11 | 27.6 | 18.3 |
| Also pulls of 64 KiB | 1.21 | 20.8 | 13.1 |
| Also pulls of 64 KiB, from relays only | 1.19 | 20.1 | 12.6 |

`basins` went from 54.1 to 44.9 with the kept changes, at the same ratio. After the new planner and failure detector it
took 51.3 and 50.6, against 51.6 and 51.4 before all of them.

A wrong result: the first run on a fresh machine, which was the old build, took 38.1 and 30.7, and suggested a gain of 37%.
That run pays for the first touch of 10 GB. The first run at scale `fast` is likewise 50% slower, whichever build it has.

Only larger pulls reach 0.6 times the old cost. The link model reproduces their loss (1.10 to 1.22), so it was used to
look for a rule that avoids it. None does: the loss follows the number of pulls saved.

| Rule for pulls of twice the size | Pulls, thousands | Ratio |
|---|---|---|
| Never | 318 | 1.10 |
| After a response that waited less than 3 ms in its source | 251 | 1.17 |
| Less than 30 ms | 215 | 1.19 |
| Not in the first 4 MiB or the last 8 MiB | 212 | 1.17 |
| Always, with the base window doubled | | 1.18 |

## At 1 Gbit/s

28 workers on virtual machines with 2 cores, `hotspot`. Runs differ by about 1 CPU second per GB with the state of the host's memory.

- Clearing new pages of the page cache was 45% of one worker's profile. Dropping the output from the cache 256 MiB behind
  the writes took 2.9 seconds per GB, where its neighbors in the series took 3.0 and 3.7. It was not kept: late children and the
  user's program would read from the disk.
- One event loop in place of the pool took 2.6 to 2.9 against 2.75 on `hotspot`, 5.8 against 6.5 on `basins`, and 9.8 against 10.1 at scale `fast`.
  That did not justify moving connections between runtimes as the rate grows.
- Relaying from verified buffers would save the `pread`, which is 1 to 3% of the profile. Stopping at the anchor would save 15
  of the 650 compressions of a pull of 32 KiB, and let a wrong local hash admit a block. Neither was built.

## Sparse strides

4 bytes of every 2,880 make a journal of 100 times the payload. Three things hid progress: the final check, whose estimate
ignored the journal (32 s under load); the last fsync of up to 1 GB; and a connection that always had data, so that tokio polled
its timers only every few seconds. Fixing the first left a stall of 2.4 s, the second 3.5 s on another machine, and the third 0.6 s.

## Reads into memory

Page faults of the intermediate buffer and of the result were 42% of a direct read of 16 MiB. Reusing that buffer, together with
smaller blocks for small reads, took Python's read from 1.3 to 0.7 times that of HTTP. The two clients were not merged: the direct one needs none of a worker's
state, and was not the cause.

## Profiles with 60 workers at 1 Gbit/s

Two workers of commit 5868407 on `hotspot`: allocating and clearing pages took 14 to 25%, context switches 7 to 8%, hashing 8% and encryption 5%.
`basins` has no function above 8%. Skipping the hand-over of large responses to other threads, once a receiver has as many sources as threads, took
7.2, 7.2 and 6.4 CPU seconds per GB against 10.6 (the first run), 8.1 and 6.5, with 24 workers of scale `fast` on a loaded machine. That is within the noise, so it was not kept.

## Copies, allocations and timers

A profile of all workers of `hotspot` at scale `small` had 22% in interrupts, which forward the testbed's packets, 19% in clearing new
pages, 6% in the final check of the output, and no function of cep above 2%. Three things in it were waste:

- rustls copied each received byte four times and each sent byte once. With rustls doing only the handshake and the key schedule, cep
  could decrypt in its read buffer and encrypt straight from the payload. **That was rejected**, and is in `experiments/`: 630 lines of own
  record handling, nonces and key updates are a poor price for a part of 11%. The figures from here to the end of this file include it.
- One block that spanned a gap made every lookup in the block index scan its segment. Entries are now grouped by length.
  A set of one range no longer allocates.
- Each source's socket had kept the pacing timer of BBR. See `pull-window.md`.

Runs on a loaded machine differ by more than these gains. So the workers of *one* run were divided among the builds, which has a standard
error of 0.1 CPU seconds per GB on `hotspot`. It cannot see costs that land on other processes, such as interrupts.

| Comparison | Workers' CPU seconds per GB |
|---|---|
| `hotspot`: before, and with the first two changes, which were not measured separately | 22.0, 19.6 |
| The same with glibc's `mxfast=0`, and with `tcache_count=100` (not kept) | 19.4, 19.5 |
| `hotspot` with and without the pacing timer; two successive runs, of which the first may have paid for new memory | 21.1, 18.1 |
| `basins`, before and with all changes; the standard error is 1 | 31.8, 32.0 |
| `hotspot` at scale `fast`, the same | 9.6, 9.4 |

Against commit 76973b8, alternately on an idle 32-core virtual machine. CPU seconds per GB of the whole machine:

| Workload | Now | 76973b8 | Plain TCP, or libtorrent |
|---|---|---|---|
| `hotspot` | 26.4, 25.7, 24.9 | 31.8, 31.4, 31.5 | 17.6 |
| `basins` | 48.9, 47.9, 48.2 | 51.7, 53.3 | 12.8 |
| `hotspot` at scale `fast` | 14.2 (the first run), 8.8, 8.9 | 10.8, 10.9, 11.1 | libtorrent 9.7, 9.7, 9.8 |
| Its ratio | 2.47 (the first run), 1.46, 1.53 | 1.77, 1.78, 1.79 | libtorrent 1.78, 1.70, 1.78 |

The target of 0.6 times is missed: on `hotspot` it would be 8% above plain TCP. `basins` has more room. Its workers spend about 10% in
`malloc` and `free`, and 8% in loading the hashes of neighboring blocks, mostly on cache misses.

## One reader

| Change | Before | After |
|---|---|---|
| 100,000 files: `stat` on 16 threads before the rename, and cheaper keys of the holder's open files; five runs, 76973b8 took 1.13 s | 1.15 s | 0.98 s |
| 1 MiB from Python: blocks of 256 KiB are verified on the caller's thread; HTTP took 1.65 ms on that loaded machine | 1.67 ms | 1.48 ms |
| The same with cuts at group boundaries, with blocks of 128 KiB, and with 512 KiB (not kept) | 1.48 ms | 1.50, 1.53, 1.61 ms |

Runs of 1 KiB and more are now written with `pwritev`, which saves a copy, and closing the store no longer starts a thread. Neither was
measured by itself. With all changes, alternately on a 32-core machine with a load average of 6 to 18; medians in milliseconds:

| Case | Now | 76973b8 | HTTP |
|---|---|---|---|
| 1 kB | 11.7 | 12.9 | |
| 100,000 files | 1,030 | 1,239 | |
| 0.43 GB in runs of 5.8 kB, on one core | 668 | 702 | |
| 1 MiB from Python | 1.03 | 1.45 | 0.58 |
| 16 MiB from Python | 11.0 | 13.3 | 13.1 |

On a slower idle machine, 1.7 GB in runs took 4,794 against 4,815, the read of 1 MiB 1.7 to 2.2 against 0.85 to 1.16 for HTTP,
and that of 16 MiB 18 to 20 against 10 to 13.
