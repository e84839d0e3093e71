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

| Region larger than the disk caches | Excess | Copies per wave from the third on | Over the excess (target 1.2) |
|---|---|---|---|
| One `cep get` | 0.38 | 0.39, three times | 1.01 |
| 8 `cep get` | 0.38 | 0.07, 0.18; 0.28-0.33* in 8 waves | At most 0.86; memory has some of the excess |
| 32 `read_dataset`, at a load average of up to 890 | 0.69 | 1.16* | **1.7** |
| 8 `cep get --no-relay` | 0.38 | 2.20 | **5.7** |
| 32 xarray, from the second wave on | 0.33 | 4.14, 7.47*, 9.05* | **12 to 27** |

Without reuse, the testbed's `disjoint` (seeds 201 to 203) takes 1.047, 1.040 and 1.050 times the floor, and 1.043, 1.048 and
1.051 with `--cache-size 0`. The target is a cost below 3%. Holders record their demand in both cases.

The first xarray runs got only 45% of the upload rate. The cause was the benchmark: its checksum started
a pool of BLAS threads in each of 32 readers. The idle machine's xarray and `read_dataset` runs had that
fault, so only their copies are listed.

## Misses

- **Readers that cannot relay pay for the excess once each.** A line that no cache admits has no other
  source than its holders. Routing such lines through the idle nodes' memory, without a file, would serve
  concurrent readers with one copy. That is not built.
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

`cep status` does not show the size of a cache.
