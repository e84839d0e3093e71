# The cache on idle nodes

Relays and stages serve only requests that run together. At 76973b8, two holders of a hot 104 MB sent 20
to 22 copies to 32 xarray readers, 8 to 8 late readers, and 9 to 16 that loop over small windows.
[docs/cache.md](../docs/cache.md) has the design.

## Decisions

The alternatives were not measured.

- **Read-through instead of copying in advance.** A reservation moves no byte, so data that is read once
  costs nothing. The price is a second copy from the holders: the least is 2, against a target of 2.5.
- **Holders refer direct reads.** A client keeps its locations for ever, and needs no leader to use them.
- **Admission by reuse interval instead of plain LRU,** which has no hit on a cyclic scan larger than the cache.

Two first guesses were wrong. An unmeasured holder's prior rate counted as faster than all caches together, and
a cache refused direct reads as early as a holder, which sent each small read to the scheduler.

## Measurements

`bench/python/cache_reuse.py`: real processes on loopback, six nodes limited to 50 MB/s each, two of which hold
104 MB (48 MB as Zarr). Readers' links are unlimited. Commit 76994c4 on an idle 32-core machine, one run per
figure. Figures with * are from 6b29497 on a shared machine, at a load average of 50 or more.

| Readers | Copies from the holders (target 2.5) | The same readers again |
|---|---|---|
| 32 `cep get` at once | 1.00 | 0.40 |
| 32 `read_dataset` at once | 1.03, 1.05* | 1.00, 1.00* |
| 32 `xarray.open_zarr` at once | 2.39, 2.37* | 0 |
| 8 `read_dataset`, 5 s apart | 2.00 | 0 |
| 16 loops over windows of 256 KiB, 1 s apart | 2.00 | 0 |
| 5 waves of 8 `cep get` that never overlap | 2.00 in total | |
| 6 single `cep get` in turn | 2.00 in total | |
| 32 `xarray.open_zarr`, region 20 times the cache memory | 2.25, 2.47* | 0, after a restart |
| 8 `cep get --no-relay` at once | **3.22** | 0.89, then 0 |

| Warm cache: the readers' rate over the 200 MB/s of the other nodes (target 70%) | 8 `cep get --no-relay` | 32 xarray |
|---|---|---|
| Default settings | 96% | 99%* |
| Region 20 times the cache memory | 82% | |
| The same after SIGKILL of all nodes | 92% | 98%*, 98%* |

One `cep get` alone gets 82 to 87%, including its start.

Without reuse, the testbed's `disjoint` (seeds 201 to 203) takes 1.047, 1.040 and 1.050 times the floor, and 1.043, 1.048 and
1.051 with `--cache-size 0`. The target is a cost below 3%. Holders record their demand in both cases.

The first xarray runs got only 45% of the upload rate. The cause was the benchmark: its checksum started
a pool of BLAS threads in each of 32 readers. The idle machine's xarray and `read_dataset` runs had that
fault, so only their copies are listed.

## Regions larger than the disk caches

A line that no cache admitted had no other source than its holders, so readers that cannot relay each paid for the excess:

| Region larger than the disk caches | Excess | Copies per wave from the third on | Over the excess (target 1.2) |
|---|---|---|---|
| One `cep get` | 0.38 | 0.39, three times | 1.01 |
| 8 `cep get` | 0.38 | 0.07, 0.18; 0.28-0.33* in 8 waves | At most 0.86; memory has some of the excess |
| 32 `read_dataset`, at a load average of up to 890 | 0.69 | 1.16* | **1.7** |
| 8 `cep get --no-relay` | 0.38 | 2.20 | **5.7** |
| 32 xarray, from the second wave on | 0.33 | 4.14, 7.47*, 9.05* | **12 to 27** |

Three changes, measured on a shared machine at load averages of 15 to 140:

1. **Pass-through.** A repeated line that no cache admits, or an evicted one, is still routed to an idle node, which already kept
   whatever it fetched in memory. The route outlives the wave, or each wave would cost two copies. No memory is set aside.
2. **Admission on the node.** Such a line would evict any line that is idle for 60 s, which is plain LRU for slow scans. The node
   now applies the factor of four to the time between two loads of a chunk, so concurrent readers count as one use.
3. **Order.** Pass-through alone did little for `--no-relay`, because the planner spreads readers over the data. They now take cached
   regions from a window of four per cache.

| Readers; region; disk and memory of each of 4 caches | Excess | Copies per later wave: before | After | Over the excess | Seconds: before, after |
|---|---|---|---|---|---|
| 32 xarray; 94 MB; 16 and 8 MB | 0.43 | 6.87, 6.75 | 0.42, 0.42 | 1.0 | 15.3, 14.9 |
| The same with 70 s between the waves | 0.43 | | 0.42, three times | 1.0 | |
| 32 `read_dataset`; 200 MB; 16 and 8 MB | 0.69 | 1.84, 0.99 | 1.08, 1.12 | **1.6** | 3.1-4.7, 3.7-4.0 |
| The same with 32 MB of memory | 0.69 | | 0.69, 0.66, 0.69 | 1.0 | |
| 32 `read_dataset`; 600 MB at 150 MB/s; 80 and 32 MB | 0.48 | | 0.60, 0.69 | **1.25, 1.44** | |
| 8 `--no-relay`; the same, third wave | 0.48 | 2.67, 2.64 | 0.78, 0.63, 0.66 | **1.3-1.6** | 6.3-6.5, 8.9-9.3 |
| Later waves | 0.48 | 2.65, 2.65 | 0.53-0.59 | 1.10-**1.23** | 6.2-6.4, 9.2-9.4 |
| One `cep get`; the same | 0.48 | 0.48 | 0.45-0.48 | 1.0 | 1.36-1.57, 1.38-1.55 |
| 8 `--no-relay`; 400 MB; 16 caches of 13 and 8 MB at 40 MB/s | 0.49 | 0.95, 0.95 | 1.18, 0.87, then 0.76-0.77 | **1.6** | 5.2, 6.0 |

The excess is what the files lack. The xarray chunks are small, so their files fill 64 MB with 0.57 of the region instead of 0.68.

The cost is the holders' links, which no longer add to the caches' rate. That is a third of the capacity with four idle nodes, and a
ninth with 16. A region that fits the caches has always had this cost, and the order does not raise it: 5.6 and 5.8 s against 5.55 s with 16 caches.
Readers that drift apart by more than the memory cause further copies. The memories above hold 0.16 to 0.64 s of a link, and the default 2 s
of a gigabit link. Regions larger than the default memories were not measured.

| Variant for 8 `--no-relay` and 4 caches | Copies per later wave |
|---|---|
| Pass-through alone | 1.90, 1.75; with 16 caches 1.03-1.25, worse than none |
| The first 16 open regions, and any other if those are busy | 1.02, 0.96 |
| Only the first 16 | 0.86, 0.58. Rejected: it would use only 16 of 398 caches, and stop at a lost range |
| **Chosen:** four per cache, and any region that has no cache or for an idle worker | 0.66, 0.53, 0.59 |

Rejected without a trial: dropping the leader's admission altogether, because a small cache would then pass lines through while
large ones have space; and weighting nodes by their capacity, which would leave the links of small caches idle.

### The test of full caches

`full_caches_keep_their_lines_until_those_are_idle` had failed under load, and was given the precondition that both caches have
less than a line of free space. Its assertions were unchanged, but it was not deterministic: the leader learns that a cache is full
later than the test, and the store accepted any record that fitted the remaining 220 KiB. It also passed if no byte of the new version reached
a cache, or if all old files were evicted. Now a full store starts no file, the test waits until the new version passes through the
caches, and it compares the lists of files. It still assumes that those downloads take less than 60 s.

## Misses

- **Scheduled readers without relays fill the cache late.** The probable cause is that their repetitions count only after 2 s.
- One wave of 8 `cep get` on full caches took 6.9 s instead of 1 to 1.6 s, while the faulty checksum of another
  run occupied the cores. Ten further waves took at most 1.3 s. The cause is not established.

## Operator's faults

Three nodes shared one `--cache-directory` on a file system of 160 MB. Each step was followed by a download of 100 MB, and all
outputs were correct.

| Step | Result |
|---|---|
| 30 files overwritten in the middle | Discarded and fetched again; one log line each |
| The whole directory deleted | Refilled by the next download |
| Another program fills the disk | 5% were free again within 2.2 s, until the cache was empty. It refilled within two downloads after the space returned |
| The file system becomes read-only | The cache still serves |
| `cep rm` | No file is left after 1 s |
| SIGKILL and restart | 39 of 48 MB stay: the default size counts other nodes' caches on that file system as used space |
