# The targets, and their results

The target is a site of 1,000 hosts with 128 tasks each, 400 holders and 50 users. It cannot be run here, so [four parts](../docs/performance.md) stand in for it.
This file lists every target that was set for them and for the features. *Old* is commit d4e35c2.

*Met* and *missed* rest on the named measurement. *Built* is a requirement without a number, which the tests cover. *Not tried* has no result.
A commit with "by" is the one that recorded the figure; the measured build was at most that new. Unless a row says *idle*, the machine had other load.

## The cost of a byte

| Target | Result | State | Commit; runs |
|---|---|---|---|
| Dense to tmpfs, 4 cores: the worker's CPU time is 1.25 times the prototype's | 0.80 | Met | By befc640b; 3, idle |
| The same to ext4 | 1.06 | Met | By a2d40368; one series |
| Dense to tmpfs: 2 times the old rate | 1.66 | **Missed:** rustls copies each byte three times, and tmpfs zeroes each huge page twice ([pull cost](pull-cost.md)) | By af516b8f; 3, idle |
| `Client::read` of 1 GiB: 2 times the old rate | 1.81, 2.09 | **Missed** in one of two series, for the same copies | By a2d40368; idle |
| Into memory, 16 cores: 80% of the prototype's rate | 98% | Met | By a2d40368; one series, idle |
| Runs of 5,800 B: worker 1.4 and node 1.3 times the prototype's CPU time | 1.06; 1.19 | Met | By befc640b; 3, idle |
| Runs of 640 B: the same | 1.02; 1.15 | Met | By befc640b; 3, idle |
| 8 workers that relay: 0.6 times the old CPU time | 0.74 | **Missed:** a relay costs a worker plus a holder, and the prototype's two ends reach only 0.57 | By af516b8f; 3, idle |
| 50,000 files: 0.6 times the old CPU time at both ends | 0.59; 0.56 | Met | By af516b8f; 3, idle |
| `mixed` and `basins` at `small`: half of the old CPU time above `control` | 0.71; 0.75 | **Missed:** the cost is per pull, and larger pulls lengthen the makespan | By af516b8f; 2, idle |
| `hotspot` at `fast`: 1.15 times the makespan of `control` | 1.48 | **Missed:** probably each wait for a core stalls a chain of relays | By a2d40368; 1, idle |
| 80 ms of round trip: 90% of plain TCP | 43% for 3 GiB, 63% for 8 GiB; 100% once steady | **Missed:** the window and the connections grow in turns ([executor](data-executor.md)) | By af516b8f; 3, 1 and 1 |
| No makespan at `small` grows by more than 0.03 of its bound | `basins` 0.05, `mixed` 0.03 | **Missed:** partly the planner's smaller searches ([tails](schedule-tails.md)) | 074a3a1d; 3, idle |
| Small reads do not slow down | 4 KiB: 0.296 to 0.307 ms | Met within the noise | 15322cf; 3, idle |
| A stream into a pipe does not slow down | 1.40 to 1.50 GB/s | Met | By a2d40368; one series, idle |
| A slow relaying worker has at most 3 threads | 3 | Built | |
| Try io_uring and `O_DIRECT` | No gain for buffered writes; `O_DIRECT` saves a quarter, but relays would read the disk | Tried on outputs, not on sockets; neither is used | By a2d40368 |
| Bound the memory of finely strided streams and of caches | | Built | |
| Each change's own gain is recorded | Several gains are recorded only together | **Missed** | |

## A host as one endpoint

| Target | Result | State | Commit; runs |
|---|---|---|---|
| `together`: half of nginx's makespan | 0.72 | **Missed:** the profile is flat, with pulls, writes and the start of 128 processes ([host's CPU time](host-cpu.md)) | 55b0eb67; 3, idle |
| `together`: 1.5 times the CPU time of `local` | 1.27 | Met | 55b0eb67; 3, idle |
| `staggered`: 1.05 link copies | 1.00 | Met | By 415fb5b7; 1, idle |
| `staggered`: 1.5 times the CPU time of `local` | 2.0 | **Missed:** the agent's pulls, and the start of each process | By 415fb5b7; 1, idle |
| `disjoint`, and a single task: at most 10% slower than without an agent | 61%; 13% | **Missed:** probably since the agent adds a copy, and saves nothing where no byte is shared | 55b0eb67; 3, idle |
| 64 Zarr readers, and 32 staggered `read_dataset`: 1.1 link copies | 1.000; 1.003 | Met | By 415fb5b7; 1 |
| 64 streams: a quarter of the memory | 0.85 GB of 12.1 | Met | By e2a24273; 1 |
| 128 streams into memory: 1 CPU s/GB, or 1.5 times that of local reads | 1.26, 1.37; local 0.33 | **Missed:** a stream is copied three times | By e2a24273; 2 |
| A cached read of 4 KiB from Python: a third of a direct one | 0.26 | Met | By 3337e9de; 1 |
| 60 hosts of 32 tasks: 1.15 times the floor | `mixed` 1.30, `basins` 1.24, `hotspot` 1.26 | **Missed:** the one machine's cores limit `mixed`; `hotspot` is not traced ([shared hosts](shared-hosts.md)) | 501c5b34; 1, idle |
| The same on the family | 1.06, 1.06 | Met on two seeds | 501c5b34; 1 each, idle |
| 1.1 copies on each host's link | 1.02 to 1.03 on average | Met on average | 501c5b34; 1, idle |
| A tenth of the agents killed: 1.3 times the floor, and no task fails | 1.15 | Met | 501c5b34; 1, idle |
| No durable byte is sent to a task again | | Not measured on the testbed | |
| Half the time of XRootD and of an nginx cache | 0.25 and 0.12 of XRootD's on `mixed` and `hotspot`; nginx did not finish in 150 s | Met; not tried on `basins` | 501c5b34; 1, idle |
| The agent, its unit, shared hosts in the testbed and the model, and its faults in the chaos checker | | Built | |
| Measure a process against a shared cache without one, on `one_host.py` | Compared in a [smaller experiment](host-agent.md) only | **Missed** | |

## Scheduling

| Target | Result | State | Commit; runs |
|---|---|---|---|
| A request takes 1.5 times its time at a fair share plus 0.2 s, at p99 | 64 KiB 0.05 s, 1 MiB 0.11 s, 20 MB 1.12 s; the limits are 0.20, 0.26 and 1.40 s | Met | By 057be4fc; 1 |
| Plus 2 s while the leader or a holder fails | p99 at most 0.35 s, but 2.84 s for the request that meets a paused holder | Met at p99; that request **misses** it, since it waits for the stall timeout of 2.5 s ([fairness](fairness.md)) | By 057be4fc; 1 |
| Independent jobs slow each other by at most 5% | -5.2 to +3.4% | Met | By 057be4fc; 5 |
| The large job loses at most 5% | At most 2.2%; 8% beside direct reads on an overloaded machine | Met, except for that run | By 057be4fc; 1 |
| The mean wait of `disjoint` is 10 s | 12.8 s | **Missed:** shortest first gives 9.7 s, but breaks the predicted finish time, and is off | By 7d1ba632; model, 4 seeds |
| Direct reads, caches and copies use locations; operators can state a link's rate | | Built; not timed over a slow link | |
| Data that a site reads repeatedly crosses its link once | Twice | **Missed:** once would cache all that is read only once ([sites](sites.md)) | |
| A better estimate of a link without a stated rate | Eight seeds: 1.32 to 1.28 times the class bound; 1.25 with the true rates | Partly met | 7d1ba632; model |
| 128,000 requests are acknowledged in 10 s | 12 to 13 s | **Missed**; 2.8 s in the model after a later change | By 5ee34975; 2 |
| The limit is at least 512,000 requests | 512,000 | Built; not run at that size | |
| The leader's thread is 60% busy | 38 to 62%, and up to 91% near the end; 85 to 97% without agents | **Missed:** searches run on one core ([planner's effort](planner-effort.md)) | By 5ee34975; 2 |
| First assignment: 2 s at p99 | 5 to 7 s; 26 s without agents | **Missed**, for that cause | By 5ee34975; 2 |
| New sources after 1% of the hosts and 2% of the holders fail: 0.3 s | 0.15 s | Met | By 5ee34975; 1 |
| A new leader plans for all in 2 s | 4.0 s at p99 | **Missed:** one thread indexes all requests again | By 5ee34975; 1 |
| 30 million files in 8 GB per replica; a limit of 64 million | 7.5 GB; 67 million | Met, with synthetic records and one copy ([catalog](catalog-scale.md)) | 40db2d46; 1, idle |
| 5,000 unread versions: 0.2 s and 100 MB per election | 0.07 s, 86 MB | Met, without I/O | 40db2d46; 1, idle |
| The work per seal is constant | 6.6, 6.8 and 7.0 ms for seals up to 500, 1,000 and 1,500 | Met | 40db2d46; 1, idle |
| Trace the growth of memory | Two leaks are fixed; a node still gains 1 to 2 kB per replaced version | **Missed** for that rest | By e85dfa53; 1 |
| Searches on several cores | | Not tried: the planner's state is not `Sync` | |
| The family over the class bound: median 1.08, p90 1.15, maximum 1.5 | 1.12, 1.31, 1.58 | **Missed:** the bound has no protocol and knows the future; some racks' rates are misjudged ([tails](schedule-tails.md)) | 7d1ba632; model, 100 seeds |
| Confirm a sample on real processes | 1.21, 1.17, 1.03, where the model has 1.20, 1.09, 1.02 | Done | 7d1ba632; 3 seeds |
| A family of short irregular runs, and its causes | Mostly duplicate first copies; median 1.58 to 1.21 with [stages on workers](union-stages.md) | Done | 501c5b34; model, 30 seeds |
| `mixed` with 6,000 workers: 1.15 times the floor | 1.32 | **Missed:** under 1% of the workers lag from the start, which is not traced | 7d1ba632; model, 1 seed |

## Mount, gateway and lazy datasets

| Target | Result | State | Commit; runs |
|---|---|---|---|
| `ncks` takes 1.2 times nginx's time | NetCDF-4: 1.1 to 1.2. NetCDF-3: 1.6 to 1.7 | **Missed** for NetCDF-3: each probe of the library is a miss of 0.55 ms ([mount](mount-and-gateway.md)) | By 29f52c0f; one series |
| And twice its bytes | Gateway 1.5 times; mount 6 and 13 times, or 1.3 and 1.5 with NetCDF 4.9.0 | **Missed** by the mount with NetCDF 4.9.3, which reads 4 MiB of each file that it opens by path | The same |
| A large file: 70% of the rate of `cep get --output -` | Mount 80%, and 68% on contended cores; gateway 70% | Met narrowly | The same |
| The gateway is faster than nginx with TLS | 1.36 times | Met | The same |
| 32 mounts on a hot region: 1.3 times the floor, 2.5 copies | 1.26 and 1.39, with 1.8 and 1.9 copies; later 2.0 to 3.6, with 2.4 to 4.1, on saturated cores | **Missed:** hosts that drift apart stop relaying. Rate limits stood in for links | The same |
| There, half the time of the nginx and XCache host caches | | Not tried | |
| 3,650 files open in 10 s | 6 to 8 s with 4 variables; about 16 s with 30 (extrapolated) | Met; **missed** with 30 variables, whose headers lie between their data ([many files](many-files.md)) | 9175a4d8; 1 or 2 |
| And in half the time of `open_mfdataset` | Under a tenth of its CPU time | Met | 9175a4d8; 1 or 2 |
| A saved reader opens in 0.2 s | 0.03 s | Met | 9175a4d8; 1 or 2 |
| A loss never looks like absence or data | Some vectored and asynchronous reads of the mount can be short | See the [known issues](../docs/known-issues.md) | |
| Remove the patches of fsspec where that is safe | None could go; they are no longer applied at import. One patch of xarray is new | **Missed** ([error types](python-error-types.md)) | |
| The mount, the gateway, tests with real clients, the xarray engine, batches, losses in dask, URLs and globs, three guides | | Built. A mount without root is not tested | |

## Versions with a parent

| Target | Result | State | Commit; runs |
|---|---|---|---|
| One more file beside a million: 1 s, and under 1 MB of log | 0.28 s, at most 0.49 s; 689 bytes | Met ([shared segments](shared-segments.md)) | By b282b8c1; 1,000 versions |
| After 1,000 versions, reads are as fast | 361 and 353 ms, against 349 and 358 | Met | By b282b8c1; 2 |
| The catalog grows with the differences only | About 10 kB per version; the leader also gains a table of 233 MB | Met on followers; **missed** on the leader | By b282b8c1; 1 |
| An update moves 1.05 times the new bytes | 1.00 to 1.04 | Met. With many small files it is slower than a new download ([updates](updating-outputs.md)) | By 069cfd2f; 2 |
| So does `cep replicate` | 1.00 | Met. It hashes the inherited bytes, unless `--skip-inherited` | By b282b8c1 |
| `--parent`, removal in any order, `NAME@latest`, `--update`, `--appendable`, chains in the chaos checker, a guide | | Built | |

## Unattended operation

| Target | Result | State | Commit; runs |
|---|---|---|---|
| A lost node of 32 is repaired in 1.5 times the bound | 1.8 | **Missed:** the bound is 3.2 s, a file takes 2 s, and the time includes polling ([repair](automatic-repair.md)) | 074a3a1d; 1 |
| A running job slows by at most 10% | 7% | Met | 074a3a1d; 1 |
| A repair reads 1.2 times the lost bytes | 1.03 | Met | 074a3a1d; 1 |
| No storm after an outage, safe deletions, background scrub, alerts | | Built | |
| Readers, publishers and owners of a name; removal of a reader in 10 s; a log of changes with authors | | Not tried | |
| Direct readers are counted by credential and job | | Not tried | |
| `/metrics` and `/ready` of nodes and agents | | Not tried | |
| Seven faults of the status page | | Built | |
| Add and remove scheduler replicas; a restart while another replica is down | | Not tried | |
