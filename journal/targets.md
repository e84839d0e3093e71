# The targets, and their results

The target is a site of 1,000 hosts with 128 tasks each, 400 holders and 50 users. It cannot be run here, so [four parts](../docs/performance.md) stand in for it.
This file lists every target that was set for them and for the features. *Old* is commit d4e35c2.

*Met* and *missed* rest on the named measurement. *Built* is a requirement without a number, which the tests cover. *Not tried* has no result.
A commit with "by" is the one that recorded the figure; the measured build was at most that new. Unless a row says *idle*, the machine had other load.
Figures of 0cd4408f and 1f4a7776 are medians of alternating runs on new seeds; [the page on performance](../docs/performance.md) has their ranges. Both commits precede the access rules.
The new build ran first in each turn. Runs of those commits that are not *idle* shared their machine only with other benchmarks.

## The whole site

| Target | Result | State | Commit; runs |
|---|---|---|---|
| 1.25 times the floor, on 300 real hosts of 128 tasks | 6.4 and over 7 times the limit of plain TCP | **Missed:** the leader's thread is saturated, two holders send most hot bytes, and the hosts have 2 cores ([breakdown](time-breakdown.md)) | 1c6b47b6; 2 |
| 1.5 times if the leader, 1% of the hosts and 2% of the holders fail | 8.1; the faults cause no lasting overload | **Missed**, for the same causes | 1c6b47b6; 1 |
| Small reads take 1 s at p99 under that load | 2.8 to 3.1 s | **Missed:** they share the hosts' cores and the leader | 1c6b47b6; 3 |
| A host needs 1 CPU s per delivered GB | 1.9 for `together`, where a local copy needs 1.3 | **Missed:** the outputs alone cost more here | 0cd4408f; 3, idle |
| Its link carries 1.1 copies | 1.04 to 1.05 | Met | 48169c77 and 1c6b47b6; 5 |

## The cost of a byte

| Target | Result | State | Commit; runs |
|---|---|---|---|
| Dense to tmpfs, 4 cores: the worker's CPU time is 1.25 times the prototype's | 0.75 | Met | 1f4a7776; 3 |
| The same to ext4 | 0.65 | Met | 1f4a7776; 3 |
| Dense to tmpfs: 2 times the old rate | 1.54; earlier 1.66 | **Missed:** rustls copies each byte three times, and tmpfs zeroes each huge page twice ([pull cost](pull-cost.md)) | 1f4a7776; 3 |
| `Client::read` of 1 GiB: 2 times the old rate | 2.06; earlier series had 1.81 and 2.09 | Met narrowly | 1f4a7776; 3 |
| Into memory, 16 cores: 80% of the prototype's rate | 98% | Met | By a2d40368; one series, idle |
| Runs of 5,800 B: worker 1.4 and node 1.3 times the prototype's CPU time | 1.06; 1.11 | Met | 1f4a7776; 3 |
| Runs of 640 B: the same | 1.14; 1.19 | Met | 1f4a7776; 3 |
| 8 workers that relay: 0.6 times the old CPU time | 0.76 | **Missed:** a relay costs a worker plus a holder, and the prototype's two ends reach only 0.57 | 1f4a7776; 3 |
| 50,000 files: 0.6 times the old CPU time at both ends | 0.66; 0.61. An earlier series had 0.59; 0.56 | **Missed** narrowly: two thirds of the worker's time are in the kernel ([small files](small-files.md)) | 0cd4408f; 3, idle |
| `mixed` and `basins` at `small`: half of the old CPU time above `control` | 0.71; 0.75. On 1f4a7776, the processes take 0.71 and 0.78 of the old time, without a run of `control` | **Missed:** the cost is per pull, and larger pulls lengthen the makespan | By af516b8f; 2, idle |
| `hotspot` at `fast`: 1.15 times the makespan of `control` | 1.48 | **Missed:** probably each wait for a core stalls a chain of relays | By a2d40368; 1, idle |
| 80 ms of round trip: 90% of plain TCP | 43% for 3 GiB, 63% for 8 GiB; 100% once steady | **Missed:** the window and the connections grow in turns ([executor](data-executor.md)) | By af516b8f; 3, 1 and 1 |
| No makespan at `small` grows by more than 0.03 of its bound | `basins` 0.09, `hotspot` 0.05, `failover` 0.05, `mixed` 0.02; the other three within 0.01 | **Missed:** no single cause was found; the rules for larger pulls are probably a part ([critical requests](critical-requests.md)) | 1f4a7776; 3, idle |
| Small reads do not slow down | 4 KiB from Python: 0.361 to 0.369 ms, against 0.314 to 0.364. 1 MiB: equal | **Missed** by 11% in the median, where the ranges overlap; not traced | 0cd4408f; 3 |
| A stream into a pipe does not slow down | 1 GiB in 639 ms; the old code takes 707 | Met | 1f4a7776; 3 |
| A slow relaying worker has at most 3 threads | 3 | Built | |
| Try io_uring and `O_DIRECT` | No gain for buffered writes; `O_DIRECT` saves a quarter, but relays would read the disk | Tried on outputs, not on sockets; neither is used | By a2d40368 |
| Bound the memory of finely strided streams and of caches | | Built | |
| Each change's own gain is recorded | Several gains are recorded only together | **Missed** | |

## A host as one endpoint

| Target | Result | State | Commit; runs |
|---|---|---|---|
| `together`: half of nginx's makespan | 0.84; 0.53 of the old one | **Missed:** the profile is flat, with pulls, writes and the start of 128 processes ([host's CPU time](host-cpu.md)) | 0cd4408f; 3, idle |
| `together`: 1.5 times the CPU time of `local` | 1.44; a third of the old one | Met | 0cd4408f; 3, idle |
| `staggered`: 1.05 link copies | 1.00; the old code has 3.7 | Met | 0cd4408f; 3, idle |
| `staggered`: 1.5 times the CPU time of `local` | 1.50: 0.96 to 1.16 s/GB, against 0.63 to 0.74 | At the limit; an earlier run had 2.0 | 0cd4408f; 3, idle |
| `disjoint`, and a single task: at most 10% slower than without an agent | 91%; 16% | **Missed:** probably since the agent adds a copy, and saves nothing where no byte is shared | 0cd4408f; 3, idle |
| 64 Zarr readers, and 32 staggered `read_dataset`: 1.1 link copies | 1.000; 1.003 | Met | By 415fb5b7; 1 |
| 64 streams: a quarter of the memory | 0.83 GB; the old code has 13.8 | Met | 0cd4408f; 3, idle |
| 128 streams into memory: 1 CPU s/GB, or 1.5 times that of local reads | 2.6 (2.4 to 2.63); local 0.47 | **Missed:** a stream is copied three times | 0cd4408f; 3, idle |
| A cached read of 4 KiB from Python: a third of a direct one | 0.26 | Met | By 3337e9de; 1 |
| 60 hosts of 32 tasks: 1.15 times the floor | `mixed` 1.12, `basins` 1.13, `hotspot` 1.23; the worst runs 1.12, 1.13, 1.25 | Met; **missed** on `hotspot`, which is not traced ([shared hosts](shared-hosts.md)) | 1f4a7776; 3, idle |
| The same on the family | 1.06, 1.06 | Met on two seeds | 501c5b34; 1 each, idle |
| 1.1 copies on each host's link | 1.02 to 1.03 on average | Met on average | 1f4a7776; 3, idle |
| A tenth of the agents killed: 1.3 times the floor, and no task fails | 1.13; the worst run 1.17 | Met | 1f4a7776; 3, idle |
| No durable byte is sent to a task again | | Not measured on the testbed | |
| Half the time of XRootD and of an nginx cache | 0.20 and 0.11 of XRootD's on `mixed` and `hotspot`. Beside 501c5b34, nginx did not finish in 150 s | Met; not tried on `basins` | 1f4a7776; 3, and 1 of XRootD |
| The agent, its unit, shared hosts in the testbed and the model, and its faults in the chaos checker | | Built | |
| Measure a process against a shared cache without one, on `one_host.py` | Compared in a [smaller experiment](host-agent.md) only | **Missed** | |

## Scheduling

| Target | Result | State | Commit; runs |
|---|---|---|---|
| A request takes 1.5 times its time at a fair share plus 0.2 s, at p99 | 64 KiB 0.044 s, 1 MiB 0.078 s, 20 MB 0.86 s, a direct read 0.074 s in the worst run; the limits are 0.20, 0.26, 1.40 and 0.26 s | Met | 0cd4408f; 3 |
| Plus 2 s while the leader or a holder fails | p99 at most 0.29 s, but 2.85 s for the request that meets a paused holder | Met at p99; that request **misses** it, since it waits for the stall timeout of 2.5 s ([fairness](fairness.md)) | 0cd4408f; 3 |
| Independent jobs slow each other by at most 5% | -5.2 to +3.4% on reserved cores. On 0cd4408f, beside the start of other benchmarks, -20 to +15% | Met on reserved cores; not confirmed later | By 057be4fc; 5 |
| The large job loses at most 5% | At most 2.2%; 8% beside direct reads on an overloaded machine | Met, except for that run | By 057be4fc; 1 |
| The mean wait of `disjoint` is 10 s | 12.8 s | **Missed:** shortest first gives 9.7 s, but breaks the predicted finish time, and is off | 1f4a7776; 3 |
| Direct reads, caches and copies use locations; operators can state a link's rate | | Built; not timed over a slow link | |
| Data that a site reads repeatedly crosses its link once | Twice | **Missed:** once would cache all that is read only once ([sites](sites.md)) | |
| A better estimate of a link without a stated rate | Eight seeds: 1.32 to 1.28 times the class bound; 1.25 with the true rates | Partly met | 7d1ba632; model |
| 128,000 requests are acknowledged in 10 s | 4.3 s (4.2 to 4.7); 6.0 s without agents | Met | 1f4a7776; 3 |
| The limit is at least 512,000 requests | 512,000 | Built; not run at that size | |
| The leader's thread is 60% busy | 55% in the median, and 98% in the busiest 5 s, with faults; 97% without agents | Met in the median; **missed** at the peak, since searches run on one core ([planner's effort](planner-effort.md)) | 1f4a7776; 3 |
| First assignment: 2 s at p99 | 3.3 s (3.2 to 5.1); 22 s without agents. Small requests: 2.5 s | **Missed**, for that cause | 1f4a7776; 3 |
| New sources after 1% of the hosts and 2% of the holders fail: 0.3 s | 0.09 s at p99; 0.22 s without agents | Met | 1f4a7776; 3 |
| A new leader plans for all in 2 s | 5.5 s at p99, after an election of 1 s; earlier 4.0 s. 18 s without agents, of those that had one before the run ended | **Missed:** one thread indexes all requests again | 1f4a7776; 3 |
| 30 million files in 8 GB per replica; a limit of 64 million | 7.5 GB; 67 million | Met, with synthetic records and one copy ([catalog](catalog-scale.md)) | 40db2d46; 1, idle |
| 5,000 unread versions: 0.2 s and 100 MB per election | 0.07 s, 86 MB | Met, without I/O | 40db2d46; 1, idle |
| The work per seal is constant | 6.6, 6.8 and 7.0 ms for seals up to 500, 1,000 and 1,500 | Met | 40db2d46; 1, idle |
| Trace the growth of memory | Two leaks are fixed; a node still gains 1 to 2 kB per replaced version | **Missed** for that rest | By e85dfa53; 1 |
| Searches on several cores | | Not tried: the planner's state is not `Sync` | |
| The family over the class bound: median 1.08, p90 1.15, maximum 1.5 | 1.12, 1.31, 1.58; later 1.10, 1.36, 1.90 on 40 new seeds ([critical requests](critical-requests.md)) | **Missed:** the bound has no protocol and knows the future; some racks' rates are misjudged ([tails](schedule-tails.md)) | 7d1ba632; model, 100 seeds |
| Confirm a sample on real processes | 1.21, 1.17, 1.03, where the model has 1.20, 1.09, 1.02 | Done | 7d1ba632; 3 seeds |
| A family of short irregular runs, and its causes | Mostly duplicate first copies; median 1.58 to 1.21 with [stages on workers](union-stages.md) | Done | 501c5b34; model, 30 seeds |
| `mixed` with 6,000 workers: 1.15 times the floor | 1.32 | **Missed:** under 1% of the workers lag from the start, which is not traced | 7d1ba632; model, 1 seed |

## Mount, gateway and lazy datasets

| Target | Result | State | Commit; runs |
|---|---|---|---|
| `ncks` takes 1.2 times nginx's time | Gateway: NetCDF-3 1.31, NetCDF-4 1.17. Mount: 1.71 and 1.46 | **Missed**, except by the gateway on NetCDF-4: each probe of the library is a round trip to a holder ([mount](mount-and-gateway.md)) | 0cd4408f; 3 |
| And twice its bytes | Gateway 1.4 times; mount 6 and 12 times. Earlier, with NetCDF 4.9.0: 1.3 and 1.5 | **Missed** by the mount with NetCDF 4.9.3, which reads 4 MiB of each file that it opens by path | 0cd4408f; 3 |
| A large file: 70% of the rate of `cep get --output -` | Mount 66%; gateway 61% | **Missed:** they and their readers use 1.2 and 1.4 times the CPU time; not profiled | 0cd4408f; 3 |
| The gateway is faster than nginx with TLS | 1.17 times | Met | 0cd4408f; 3 |
| 32 mounts on a hot region: 1.3 times the floor, 2.5 copies | 1.26 and 1.39, with 1.8 and 1.9 copies; later 2.0 to 3.6, with 2.4 to 4.1, on saturated cores | **Missed:** hosts that drift apart stop relaying. Rate limits stood in for links | By 29f52c0f; 2, then one series |
| There, half the time of the nginx and XCache host caches | | Not tried | |
| 3,650 files open in 10 s | 4.7 s with 4 variables; 12.3 s with 30 | Met; **missed** with 30 variables, whose headers lie between their data ([many files](many-files.md)) | 0cd4408f; 1 |
| And in half the time of `open_mfdataset` | 0.08 of it | Met | 0cd4408f; 1 |
| A saved reader opens in 0.2 s | 0.02 s | Met | 0cd4408f; 1 |
| A loss never looks like absence or data | A read of the mount can be short if the mount cannot inspect that call | See the [known issues](../docs/known-issues.md) | |
| Remove the patches of fsspec where that is safe | None could go; they are no longer applied at import. One patch of xarray is new | **Missed** ([error types](python-error-types.md)) | |
| The mount, the gateway, tests with real clients, the xarray engine, batches, losses in dask, URLs and globs, three guides | | Built. A mount without root is not tested | |

## Versions with a parent

| Target | Result | State | Commit; runs |
|---|---|---|---|
| One more file beside a million: 1 s, and under 1 MB of log | 0.28 s, at most 0.49 s; 689 bytes | Met ([shared segments](shared-segments.md)) | By b282b8c1; 1,000 versions |
| After 1,000 versions, reads are as fast | 361 and 353 ms, against 349 and 358 | Met | By b282b8c1; 2 |
| The catalog grows with the differences only | About 10 kB per version; the leader also gains a table of 233 MB | Met on followers; **missed** on the leader | By b282b8c1; 1 |
| An update moves 1.05 times the new bytes | 1.00 to 1.04 | Met. With many small files it is slower than a new download ([updates](updating-outputs.md)) | 0cd4408f; 2 |
| So does `cep replicate` | 1.00 | Met. It hashes the inherited bytes, unless `--skip-inherited` | By b282b8c1 |
| Time `NAME@latest` and `--appendable` | The alias adds 1.8 ms to `cep get`, and 0.4 ms to fsspec. The option adds up to 7 ms for NetCDF-3, and 30 ms for Zarr | Done | 0cd4408f; 50 and 3 |
| `--parent`, removal in any order, `NAME@latest`, `--update`, `--appendable`, chains in the chaos checker, a guide | | Built | |

## Unattended operation

| Target | Result | State | Commit; runs |
|---|---|---|---|
| A lost node of 32 is repaired in 1.5 times the bound | 1.89; earlier 1.8 | **Missed:** the bound is 3.2 s, a file takes 2 s, and the time includes polling ([repair](automatic-repair.md)) | 0cd4408f; 1. Two more runs, which shared its disk, exceeded the benchmark's 240 s |
| A running job slows by at most 10% | 7% | Met | 074a3a1d; 1 |
| A repair reads 1.2 times the lost bytes | 1.00 | Met | 0cd4408f; 1 |
| No storm after an outage, safe deletions, background scrub, alerts | | Built | |
| Readers, publishers and owners of a name; removal of a reader in 10 s; a log of changes with authors | A removed reader's worker ended within 1.3 s | Built, and met ([access rules](access-rules.md)); not measured with 128,000 tasks | Before 05075e3f; 68 removals |
| Direct readers are counted by credential and job | | Not tried | |
| `/metrics` and `/ready` of nodes and agents | | Not tried | |
| Seven faults of the status page | | Built | |
| Add and remove scheduler replicas; a restart while another replica is down | | Not tried | |
