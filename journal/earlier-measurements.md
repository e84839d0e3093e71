# Measurements of earlier commits

This was the page on performance at commit 48169c77. Each part names the commit that it measured, or else a commit between d4e35c2 and 48169c77.
[The current page](../docs/performance.md) replaces what was measured again.

All runs use default settings and TLS, and every output is compared with its source. A cell has the median of its runs, and their range in parentheses.
Commit 76973b8 is the first release; [the journal](measurements-until-76973b8.md) compares it with the first working version, commit 15bd44c.
[`bench/suite.py`](../bench/README.md) writes the tables of the first two sections: commit 8ba0948 alternately with 76973b8, three runs each, on an idle 32-core virtual machine.

## Many workers

Scale `small` of [the testbed](../bench/testbed/README.md) has 16 holders and up to 192 workers at 4 MB/s; the seeds are 851 to 853. The *ratio* is the time until the last
output is complete, over a lower bound that counts only the requested bytes. The *floor* also counts the smallest possible proofs.

| Workload | cep | 76973b8 | libtorrent | nginx | cep over the floor |
| --- | --- | --- | --- | --- | --- |
| mixed | 1.14 (1.14-1.19) | 1.15 (1.14-1.19) | 5.17 | 15.9 | 1.04 (1.03-1.06) |
| basins | 1.22 (1.21-1.25) | 1.25 (1.23-1.27) | 5.53 | 5.81 | 1.04 (1.03-1.06) |
| hotspot | 1.10 (1.10-1.11) | 1.11 (1.10-1.12) | 1.32 | 38.9 | 1.10 (1.10-1.11) |
| disjoint | 1.03 (1.03-1.04) | 1.03 | 1.22 | 1.41 | 1.03 (1.03-1.04) |
| weak-uplink | 1.14 (1.12-1.14) | 1.14 (1.13-1.14) | 4.34 | 9.40 | 1.14 (1.12-1.14) |
| staggered | 1.02 (1.02-1.03) | 1.03 | 3.04 | 7.99 | 1.02 (1.02-1.03) |
| failover | 1.30 (1.27-1.34) | 1.30 (1.30-1.32) | 5.18 | 15.9 | 1.16 (1.13-1.25) |

libtorrent 2.1.1, with tuned options, and multi-range requests to nginx 1.22 ran once, with seed 11, on another 32-core machine that had other load.
Their start-up is not timed, and cep's is. The mean wait of `disjoint` has **regressed**, and CPU time **misses** its target of 0.6 times that of 76973b8:

| Workload | Mean wait, s | Wait of 76973b8 | CPU seconds per GB | CPU of 76973b8 |
| --- | --- | --- | --- | --- |
| mixed | 12.1 (12.1-12.2) | 11.9 (11.9-12.0) | 31.4 (28.5-31.4) | 31.8 (31.6-32.1) |
| basins | 11.6 (11.5-11.9) | 10.9 (10.8-11.1) | 44.5 (44.0-49.0) | 45.0 (43.5-50.8) |
| hotspot | 13.5 | 13.6 | 24.8 (23.2-24.9) | 29.3 (28.8-29.8) |
| disjoint | 12.8 | 9.32 (9.31-9.34) | 38.8 (37.8-42.1) | 39.5 (37.3-42.2) |
| weak-uplink | 19.4 (19.2-19.4) | 19.1 (19.0-19.2) | 28.3 (26.8-29.9) | 29.2 (28.9-32.6) |
| staggered | 11.9 (11.7-11.9) | 11.5 (11.4-11.6) | 28.3 (27.8-29.4) | 31.2 (28.9-31.4) |
| failover | 12.6 (12.5-13.1) | 12.5 (12.4-13.1) | 32.0 (31.8-34.1) | 29.8 (27.8-32.2) |

| Figure | cep | 76973b8 | libtorrent |
| --- | --- | --- | --- |
| p99 wait of requests of up to 100 kB during `mixed`, s | 0.26 (0.23-0.27) | 0.29 (0.21-0.30) |  |
| Ratio of `hotspot` with 96 workers at 50 MB/s, limited by CPU | 1.56 (1.51-1.64) | 1.67 (1.65-1.77) | 1.56 (1.54-1.66) |

On 40 seeds of [the random family](../bench/testbed/README.md#the-family) (`compare.py family --seeds 801-840`, two runs at a time), the makespan over the floor has a median of 1.16, a p90 of 1.80
and a maximum of 2.21, which **misses** the targets of 1.10, 1.20 and 1.35. Small requests waited 0.07 s in the median and 0.72 s at p99.
In the link model, 100 other seeds take 1.12, 1.31 and 1.58 times the tighter *class bound*, which **misses** 1.08, 1.15 and 1.5 (`--seeds 4001-4100 --systems model`, commit 7d1ba632).
With `--racks 8 --oversubscription 4`, the ratios of `hotspot` and `mixed` are 1.10 and 1.17. Without location labels, `hotspot` takes 1.95 to 2.08, and libtorrent 2.26.

## Hosts with many tasks

Scale `hosts` has 60 hosts of 32 tasks, each with an agent and 16 MB/s. One run each at commit 501c5b34, on one 32-core machine whose cores were 67 to 80% busy.
Bold figures **miss** the target of 1.15 times the floor. With half the rates (`--slowdown 2`, commit ae7c9f5e), `mixed` takes 1.09 and `hotspot` **1.22**.
[The journal](shared-hosts.md) has all runs.

| Workload | cep, s | Over the floor | Copies on the hosts' links | XRootD with a cache on each host, s |
|---|---|---|---|---|
| mixed | 27.5 | **1.30** | 1.02 | 111 |
| basins | 27.5 | **1.24** | 1.03 | |
| hotspot | 12.3 | **1.26** | 1.02 | 106 |
| mixed, with a tenth of the agents killed | 24.3 | 1.15 | 1.02 | |

128 tasks on one host that download overlapping ranges together (`bench/one_host.py`, two runs) take 2.3 s with an agent, and 3.3 to 3.4 s
through an nginx cache. That **misses** the target of half of nginx's time.

## Small requests beside a long job

`bench/python/fairness.py`, on 8 cores: 16 workers saturate two holders of 25 MB/s, and another credential runs one `cep get` at a time. One run each, in seconds:

| Request | At half of the holders' rate | Median | p99 | Slowest |
|---|---|---|---|---|
| 64 KiB | 0.003 | 0.027 | 0.052 | 0.11 |
| 1 MiB | 0.042 | 0.058 | 0.11 | 0.47 |
| 20 MB | 0.80 | 0.83 | 1.12 | 1.12 |
| 1 MiB, while the leader is killed | 0.042 | 0.061 | 0.087 | 1.0 |
| 1 MiB, while one holder is paused | 0.084 | 0.096 | 0.20 | 2.8 |

## One reader

Milliseconds of one `cep get` on loopback, from the page cache to tmpfs. `curl` is followed by `sha256sum` and `sync`, and `tar` by `sync`.

| Request | cep | 76973b8 | curl or tar |
| --- | --- | --- | --- |
| 4 GiB from one holder | 1,739 (1,548-2,381) | 2,000 (1,920-2,686) | 17,040 (16,040-19,130) |
| 4 GiB from four holders | 876 (809-980) | 989 (961-998) |  |
| The same, with the worker on one core | 4,033 (3,244-5,121) | 3,554 (3,274-4,694) |  |
| 1.7 GB in runs of 5.8 kB, on one core | 1,928 (1,718-2,224) | 1,998 (1,952-2,130) |  |
| 100,000 files, 410 MB | 919 (879-968) | 1,202 (1,047-1,236) | 1,688 (1,592-1,827) |
| 1 kB | 15.7 (12.6-21.2) | 14.4 (11.1-18.4) |  |

Milliseconds of a warm `cat_file` from Python, beside fsspec's HTTP filesystem on nginx without TLS or verification.

| Read | cep | 76973b8 | HTTP |
| --- | --- | --- | --- |
| 4 KiB | 0.34 (0.31-0.38) | 0.31 (0.31-0.33) | 0.50 (0.42-0.56) |
| 1 MiB | 1.36 (1.10-1.69) | 1.89 (1.84-1.98) | 1.09 (0.87-1.50) |
| 16 MiB | 13.9 (12.2-14.1) | 18.6 (17.2-18.7) | 16.6 (15.8-17.7) |
| 128 MiB | 303 (297-340) | 365 (354-368) | 280 (230-390) |

## Datasets of many files

Seconds for 3,650 files of 4 variables on loopback, from [`bench/python/many_files.py`](../bench/python/README.md). They are one or two runs on a busy 32-core machine,
and `open` includes the imports that it causes. `open_mfdataset` reads the local files, and compares no coordinates without an index.

| Files | Open (target 10) | Load a saved reader (target 0.2) | CPU: open | CPU: `open_mfdataset` | CPU: one point of each file; with xarray, locally |
|---|---|---|---|---|---|
| NetCDF-4 | 6.0-6.1 | 0.02-0.03 | 6.8 | 85 | 17; 27 |
| The same, each with its own epoch and packing | 7.5-8.0 | 0.02-0.03 | 8.4 | 86 | 18; 28 |
| NetCDF-3 | 5.9 | 0.02 | 5.7 | 63 | 2.4; 15 |

With 30 variables whose headers lie between their data, a file takes 4.3 ms, which is **16 s** for 3,650.

## Mount and gateway

Medians of `bench/file_tree/run.py`, on loopback and 8 cores of a busy machine, with an empty cache. Other runs differed by 30%, and by a factor of 3 for
the large file. `ncks` extracts one level from each of 16 files.

| Job | Mount | Gateway | nginx | `cep get --output -` |
|---|---|---|---|---|
| `ncks`, NetCDF-3 | 1.20 s, 102 MB | 1.12 s, 25 MB | 0.70 s, 17 MB | |
| `ncks`, NetCDF-4 | 1.11 s, 101 MB | 1.02 s, 12 MB | 0.93 s, 8 MB | |
| 4 GiB in order | 3.25 s | 3.73 s | 5.07 s, with TLS | 2.60 s |

That is NetCDF 4.9.3, which reads the first 4 MiB of every file that it opens by path. With 4.9.0, the mount fetches 22 and 12 MB.
`tar` reads 20,000 files of 5 kB from the mount in 2.2 s.

## Gigabit links and disks

[`machines.py`](../bench/datapath/README.md#several-machines) at scale `gigabit` on 75 virtual machines, commit 5868407, all runs. Each of 60 workers has 2 cores, 1 Gbit/s and
a request of up to 2 GB. Traffic passes through tunnels on those cores, and processors differ by up to a factor of 2.

| Workload | cep, s | Plain TCP in the same runs | 76973b8 | Workers' CPU seconds per GB | CPU of 76973b8 |
|---|---|---|---|---|---|
| hotspot | 20.9, 19.5 | 19.0, 18.6 | 28.4 | 4.6, 2.8 | 3.8 |
| mixed | 18.1 | 17.9 | 31.2 | 3.9 | 3.7 |
| basins | 18.8, 20.8 | 19.5, 21.0 | 25.7 | 6.8, 6.1 | 6.5 |

The CPU targets of 2.5, and 5 for `basins`, are **missed**. Plain TCP takes 0.6, or 1.5 to 2.3 in the second runs, where it writes a file.
In 4 racks with 1.3 Gbit/s between each pair, `hotspot` takes 21.4 to 22.0 s. Without limits, 18 workers with 8 cores receive `hotspot` in 8.7 to 10.4 s, and plain TCP takes 9.1 to 16.8 s (commit 6b29497, three runs).

16 workers on an emulated hard disk (150 MB/s, 8 ms per seek) take 1.1 to 1.4 times one sequential read, and `cold_disk.py` on a throttled device 1.01 to 1.10 times `dd` (targets: 1.5).
Beside 8 other TCP flows on a holder's link, cep gets 46 and 60% of the per-flow share, which **misses** 80%. With `net.ipv4.tcp_tso_rtt_log=0` it gets 98 to 101%. A request for 4 bytes of every 2,880 shows no progress for 8 to 11% of its time (target: 10%; commit 6b29497).

## 6,000 workers

[Scale `fleet`](../bench/fleet/README.md) with `--slowdown 2`: 400 holders and 6,000 workers at 1 MB/s on 497 virtual machines with 2 cores, and three schedulers
with 8. Commit bc25710, one run each. Rates are limited per process, so these runs set `host_affinity=false`. Traffic passes through tunnels, and processors differ.
The ratio of `hotspot` is 1.19, and that of `mixed` 1.50; their p99 waits are 1.14 and 1.38 times the bound, and the leader's thread is 35% and 90% busy.
When the leader is killed and 20 machines lose power, `mixed` takes 1.33, and throughput is below 70% for 2 s. No range was reported unavailable; the `mixed` runs had 19 and 1 `stalled` events.
Scale `wide` puts 6,000 workers on one 32-core machine, whose cores then limit it: with `--slowdown 3`, `hotspot` and `mixed` take over 1.8 and **miss** their targets.
With `--slowdown 4` and all schedulers paused for 14 s, `basins` completes in 3 of 3 runs, with ratios of 2.72 to 3.24 (commit 8ba0948).

`cargo xtask bench metadata --all` runs the leader without payload, and kills a tenth of the holders, a tenth of the workers and then the leader. With 6,000 workers
(`mixed`, `basins`, 1.16 million files), its longest step takes 5 ms, new sources follow a death within 170 ms, and a new leader is ready within 1 s. With 50 million irregular
ranges or 24,000 workers, those take 7 ms, 360 ms and 1.5 s, and with 60,000 workers 19 ms, 410 ms and 5.5 s. Memory, with the load generator, is 0.5 to 4.7 GB (two seeds each).
`cargo xtask bench requests` completes 9,882 to 9,994 of 10,000 short downloads per second, with a p99 of 129 to 343 ms, which **misses** 100 ms (commit 8602250, three runs).

## 128,000 tasks

`cargo xtask bench control` loads three real schedulers with 1,000 hosts of 128 tasks, 400 holders and 200 jobs. The peers speak the session protocol over modeled
links of 100 Gbit/s. It needs numpy. `--agents` gives each host one receiver per job, and `--model` runs one leader in the benchmark's process and prints where its time goes.
One or two runs each, up to four at a time on a 32-core virtual machine. Bold figures **miss** their target.

| | Target | Without agents | With agents | With agents, `--model` |
|---|---|---|---|---|
| All requests acknowledged | 10 s | 3.5 to **10.4** s | 6 to **13** s | 2.8 s |
| Load of the leader's thread after 20 s | 60% | **85 to 97%** | 43 to 62%, and **up to 91%** near the end | |
| First assignment, p99 | 2 s | **26 s** | **3 to 7 s** | 1.6 s |
| Assignment of a small request, p50; p99 | 1 s at p99 | 0.1; **5 s** | 0.02; **5 s** | 0.00; **1.1 s** |
| New sources after `--kill-machines-at` | 0.3 s | 0.13 s | 0.15 s | |
| After `--kill-leader-at` | 2 s | All attached in **2.4 s** | 99% have an assignment in **4 s** | **3.3 s** |
| Downloads complete; time of the busiest link | | 87% in 200 s; 111 s | All in 148 s; 142 s | |
| Leader's memory | | 4.2 GB | 2.2 GB | |

`--agents --model --short` runs one job of about 10 s. That takes 11.5 s with `--hosts 100 --holders 40`, and 21 s with 1,000 hosts, which saturate the leader's thread.

## Large catalogs

Each scheduler holds the whole catalog in memory: about 92 bytes for each file, plus its name.

`cargo xtask bench versions` runs the leader without I/O. With 5,000 versions of 1,000 files on 400 holders, an election costs it
0.07 CPU s and 86 MB, and the first request for a version 3 ms. It then needs 10 s to count all copies for the status.
`cargo xtask bench seals` shows on real processes that the cost of a seal does not depend on the number of versions.

`cargo xtask bench files` seals 30 million synthetic records, with one copy each on 400 simulated holders, on three real schedulers. No replica
exceeds 7.5 GB. The seal takes 60 s and causes no election, the first status 13 s, and a restart of all schedulers 15 s. The first request
occupies the planner for 3 s, so a failover takes 3.8 s until an assignment. These figures are single runs of commit 40db2d46 on an idle 32-core machine.

`cargo xtask bench chain` adds one file of 100 kB to a [parent](../docs/publishing.md#versions-with-a-parent) of a million files, 1,000 times in a row. On a busy machine, with
the files in tmpfs, `publish` and `seal` together take 0.28 s at the median and 0.49 s at most, against 26 s for the parent. Each version adds 0.7 kB to the log and about 10 kB to a
follower's memory. The leader keeps a second table of the chain's segments, which raises its memory from 280 to 490 MB. The last version is read as fast as the first.

## Caches and streams

[`cache_reuse.py` and `streams.py`](../bench/python/README.md), and the testbed, at commit 76994c4 on an idle 32-core machine. Without reuse (`disjoint`, 3 seeds), the cache costs -0.8% to 0.4%. For the other cache figures,
two of six nodes at 50 MB/s hold 104 MB, and each figure is one run. The copies per wave come from later commits and several sizes; [the journal](cache.md) has all runs.

| Figure | Result |
|---|---|
| Copies from the holders to 32 concurrent readers: `cep get`, `read_dataset`, xarray; to late readers, loops over small windows, or five waves | 1.00, 1.03, 2.39; 2.00 |
| Share of the other nodes' upload rate: warm, at 20 times the cache memory, and then after a restart | 96%, 82%, 92% |
| Copies per wave over the part that exceeds the disk caches: one `cep get`, 32 xarray, 32 `read_dataset`, 8 `--no-relay` (target 1.2) | 1.0, 1.0, **1.25-1.6**, **1.1-1.6** |
| 192 streams on `hotspot` over the floor, 2 seeds: together, spread out | 1.10, 1.01-1.02 |
| Rate of one stream over that of a download, 3 runs: command line, Rust, Python | 86-99%, 104-122%, 100-112% |
