# Small reads: direct pulls, referral and block cache

## Problem

h5py and zarr read in thousands of small, sequential steps: one basin of a contiguous NetCDF-4 file
is 12,480 reads of 640 bytes. A scheduled request costs a TLS handshake and a Raft commit, so small
reads must bypass the scheduler. Yet 200 readers on one region must not all queue at its holder.

All figures come from `bench/python` on loopback, on a 32-core virtual machine with a load average
of 35 to 100 from unrelated work. Differences below about 25% are noise.

## Design

A batch of up to 32 MiB is pulled directly, with cached roots and addresses. The unit that a
connection queues is a block, and the connection merges whatever is queued into pulls. That one
mechanism batches `cat_ranges` and merges concurrent reads. The unit of fallback is a read: one that
lacks any block is scheduled whole, so its patterns stay symbolic in the log.

## When is a holder busy?

The first rule was "the link has had a backlog for 20 ms", checked when a pull arrived. It misses a
holder that is limited by its processor or disk, it admits a whole burst before the backlog is 20 ms
old, and it refers a lone reader that fills a slow link by itself. The rule now counts *connections*
that wait, and a queued pull is refused as soon as the holder becomes busy.

In the same change, complete reads began to relay for 2 s. The two were not measured separately.
200 readers of 2 MiB, whose holder alone would need 21 s at 20 MB/s; debug builds, one run each:

| | One read each | Reads of 256 KiB | Bytes sent directly |
|---|---|---|---|
| Backlog on arrival | 3.13 s | 2.93 s | 35 and 50 MB |
| Waiting connections, and relaying afterwards | 0.99 s | 1.69 s | 3 and 23 MB |

## Latency and throughput

| Change | Before | After | Kept |
|---|---|---|---|
| The holder reads a small direct pull with `block_in_place`, which saves two thread wake-ups. 4 kB, three alternating runs | 0.43-0.52 ms | 0.31-0.36 ms | Yes |
| `MADV_HUGEPAGE` on result buffers, since page faults led the profile. First read of 128 MiB | 350-430 ms | 840-1,030 ms | No |
| The same, later reads | 370 ms | 180 ms | No |
| The copy into `bytes` on 4 threads, without the GIL. First read of 128 MiB, not alternated | 350-430 ms | 300-310 ms | Yes |
| Blocks of 512 KiB in a 4 MiB window, in place of 256 KiB in 2 MiB. An 8 MB basin, three alternating runs | 24-29 ms | 17-24 ms | Yes |
| Verifying large blocks in their own tasks | 16-17 ms | 16-30 ms | Yes |

Huge pages were the wrong guess. The likely cause is that the hypervisor has reclaimed exactly the
large free blocks, so their first use faults twice. Most programs read an array once.

Parallel verification showed no gain, but it was measured together with the huge pages. It stays
because verification was half of the client's processor time for a basin, all on the calling thread.

## The file cache

fsspec's default read-ahead of 5 MiB makes opening a NetCDF-4 file take 106-158 ms, against 31-43 ms
with blocks of 64 KiB. For the 12,480 reads of the basin, where HTTP needs 320-430 ms:

| Cache | Slice |
|---|---|
| Plain blocks of 64 KiB | 435-442 ms |
| Doubling the read-ahead on consecutive misses (312 requests) | 492 ms |
| Also expecting a new run of blocks to be as long as the previous one | 268-284 ms |

Doubling alone failed because a run, one depth level, is only six blocks long.

## Fork

A child leaks its parent's runtime and starts its own. tokio is built without `parking_lot`: that
crate keeps waiting threads in a global table, which a child inherits with entries of threads that
no longer exist. This follows from its source; no hang was observed. No Rust thread takes the GIL,
so none can block on it or meet an interpreter that is shutting down.
