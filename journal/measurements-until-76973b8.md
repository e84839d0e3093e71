# Measurements until commit 76973b8

These runs precede the present planner, failure detector, disk scheduler and cache, and their workers lingered.
The current figures are in [docs/performance.md](../docs/performance.md).

The key number is the *ratio*: the time until the last worker has its verified output, over the
lower bound of `bench/testbed/bound.py`. All runs use default settings and TLS.

## The schedule

Scale `small` of [the testbed](../bench/testbed/README.md) has 16 holders and 192 workers (64 in
`weak-uplink`). Commit ed017b9 and commit 15bd44c ran alternately on seeds 81, 82 and 83, both on the
testbed of ed017b9, on an otherwise idle 32-core AMD EPYC virtual machine (at most 5 CPU seconds of steal time
per run). The tables have medians, with all three ratios in parentheses. Every output was verified.
`measurements-until-76973b8.jsonl` has the runs.

    python bench/testbed/compare.py WORKLOAD... --seeds 81 82 83 [-- --delay-ms 5]
    python bench/testbed/compare.py WORKLOAD... --seeds 11 --systems bittorrent http

| Workload | Target | cep | 15bd44c | libtorrent | nginx | Mean wait (s): cep, 15bd44c, libtorrent, nginx | Received / requested |
|---|---|---|---|---|---|---|---|
| mixed | 1.30 | 1.17 (1.17, 1.15, 1.19) | 1.18 (1.39, 1.16, 1.18) | 5.17 | 15.88 | 11.8, 11.8, 18.9, 94.6 | 1.05 |
| basins | 1.45 | 1.23 (1.20, 1.23, 1.24) | 1.27 (1.27, 1.36, 1.27) | 5.53 | 5.81 | 11.1, 11.9, 39.9, 49.1 | 1.15 |
| hotspot | 1.15 | 1.11 (1.11, 1.10, 1.13) | 1.15 (1.15, 1.13, 1.16) | 1.32 | 38.88 | 13.5, 13.9, 14.4, 459.7 | 1.02 |
| disjoint | 1.12 | 1.03 (1.03, 1.03, 1.04) | 1.03 (1.03, 1.03, 1.04) | 1.22 | 1.41 | 9.3, 10.7, 9.3, 13.2 | 1.02 |
| weak-uplink | 1.35 | 1.14 (1.14, 1.14, 1.13) | 1.92 (1.58, 1.96, 1.92) | 4.34 | 9.40 | 19.0, 27.9, 64.7, 154.3 | 1.02 |
| staggered | 1.08 | 1.02 (1.02, 1.02, 1.03) | 1.02 (1.02, 1.02, 1.03) | 3.04 | 7.99 | 11.0, 10.7, 17.4, 88.0 | 1.04 |
| failover | 1.50 | 1.32 (1.30, 1.34, 1.32) | 1.30 (1.32, 1.30, 1.29) | 5.18 | 15.93 | 12.4, 12.3, 18.8, 91.8 | 1.05 |

- Every run of cep meets its target, but `mixed`, `basins` and `failover` **miss** the goal of 1.15. `mixed`
  and `basins` end with strided requests whose links also carry proofs and edge bytes, and `failover` pauses
  a worker for 0.2 of the bound.
- The ratios of cep are below the whole range of 15bd44c on `weak-uplink`, and by a small margin on `basins`
  and `hotspot`. On the other workloads the ranges overlap. cep is **worse** on `failover` (median ratio, and
  mean wait with every seed) and on `staggered` (mean wait with every seed).
- The peers are libtorrent 2.1.1 with tuned options, and multi-range requests to nginx 1.22. They ran
  once each with seed 11, on another 32-core virtual machine under unrelated load. Their start-up is
  not timed, and cep's is. libtorrent receives up to 4.2 times the requested bytes.
- cep needs 18 to 23 cores for the first three, the kernel's forwarding included, so less CPU raises their
  ratios. With 16 cores, single runs of an earlier commit gave 1.27 on `mixed`, 1.6 on `basins` and 1.23 on
  `hotspot`. On a contended host, the medians of commit 503c432 were 1.23, 1.33 and 1.21, and with
  `--delay-ms 5` 1.41, 1.55 and 1.71.

With `--delay-ms 5`, a ratio should grow by at most 0.15:

| | mixed | basins | hotspot |
|---|---|---|---|
| Ratio | 1.25 (1.30, 1.23, 1.25) | 1.37 (1.43, 1.37, 1.37) | 1.29 (1.30, 1.26, 1.29) |
| Growth of the median | 0.08 | 0.14 | 0.18, **missed** |
| Growth by seed | 0.13, 0.09, 0.06 | 0.23 (**missed**), 0.14, 0.13 | 0.19, 0.153, 0.16 (all **missed**) |

The testbed delays packets in eight Python processes, which take cores from the workers. On earlier commits,
`basins` took 1.23 with half the rates and twice the delay, and single runs of the other four workloads grew by
at most 0.07. `hotspot` with delay took 1.20 on commit 3e11f37 on another idle machine. On a third machine it took
1.44 and 1.50 on commit 7f92b4f, alternating with 1.37 and 1.42 on the planner of 3e11f37, which suggests a
small regression of the planner.

## Further workloads on the testbed

`bench/testbed/compare.py WORKLOAD --seeds 51`, scale `small`, commit 3e11f37, one run each. Every output was correct. The target is 1.35.

| Workload | Makespan over bound | Received over requested | p99 wait of requests up to 100 kB |
|---|---|---|---|
| unequal-links | 1.10 | 1.04 | |
| degraded-holders | 1.11 | 1.04 | |
| skewed-replicas | 1.12 | 1.04 | |
| moving-hotspot | 1.05 | 1.02 | |
| chunks | 1.14 | 1.03 | |
| request-sizes | 1.03 | 1.02 | 0.18 s |
| strided-holders | 1.15 | 1.05 | |
| early-exit | 1.07 | 1.04 | |
| small-requests | 1.13 | 1.04 | 0.23 s |
| small-requests-holder-kill | 1.16 | 1.04 | 0.25 s |
| small-requests-leader-kill | 1.19 | 1.04 | 1.02 s |

## Data path

One unthrottled `cep get` on loopback with TLS, verification and fsync. The 4 GiB source is in the page cache, and every output is compared with it. [The benchmark's README](../bench/datapath/README.md) describes the cases.

```sh
bench/datapath/run.py --binary OLD --binary NEW             # tmpfs
bench/datapath/run.py --output-directory /var/tmp           # disk
cargo xtask bench roofline --output-directory /var/tmp
```

Two 32-core virtual machines were used. The *idle* one has AVX2. The *loaded* one has AVX-512, ran unrelated work (load average 16 to 195), and returns freed memory to its host, which makes new page cache slow.

### Roofline of one receiver core

CPU seconds per requested GB of each stage by itself, for dense ranges; median of three runs on the idle machine (the first, with cold memory, was slower), and the first run on the loaded one. Writes are plain `write` calls, without the huge pages and preallocation that cep uses.

| Machine | TCP receive | AES-GCM | Verify | Write, fsync | Ceiling in GB/s: dense / 5.8 kB runs |
|---|---|---|---|---|---|
| Idle, tmpfs | 0.19 | 0.28 | 0.38 | 0.43 | 0.79 / 0.73 |
| Idle, ext4 | 0.15 | 0.26 | 0.38 | 0.24 | 0.97 / 0.90 |
| Loaded, tmpfs | 0.16 | 0.09 | 0.19 | 0.56 | 1.00 / 0.91 |
| Loaded, ext4 | 0.12 | 0.08 | 0.18 | 0.39 | 1.30 / 1.18 |

### Idle machine, output on tmpfs

GB/s: median and range of three runs, alternating with commit 15bd44c.

| Case | Target | cep | 15bd44c |
|---|---|---|---|
| One holder | | 1.63 (1.51 to 1.65) | 0.57 (0.56 to 0.58) |
| Two holders | | 2.59 (2.57 to 2.64) | 0.81 (0.43 to 1.02) |
| Four holders | 3 | 3.40 (3.12 to 3.45) | 1.43 (1.38 to 1.49) |
| One core, dense | 0.8, **missed** | 0.74 (0.72 to 0.78) | 0.71 (0.66 to 0.71) |
| One core, 5.8 kB runs | 0.5 | 0.61 (0.59 to 0.62) | 0.49 (0.43 to 0.52) |
| 1 kB, process start to exit, 30 runs | 20 ms | 11.1 ms (8.6 to 14.1) | 10.9 ms (9.5 to 13.2) |

One core reaches 94% of that machine's ceiling with plain writes. About 13% of its time is copies around rustls.

### Loaded machine, beside curl and tar

Median and range of three runs; two for `curl`, and 30 for 1 kB. Rows were measured at different times and loads, except that cep and `tar` alternated. Where a case was repeated, the range of the series' medians is given.

| Case | tmpfs | ext4 |
|---|---|---|
| One holder, GB/s | | 1.27 (1.26 to 2.49) |
| Two holders | | 3.19 (1.51 to 3.32) |
| Four holders | 2.98 (2.02 to 4.12) | 1.02 to 3.00 over seven series |
| `curl` from nginx over HTTPS | 0.62 (0.61 to 0.63) | 0.51 (0.47 to 0.55) |
| The same, then `sha256sum` and `sync` | 0.21 (0.19 to 0.23) | 0.15 (0.13 to 0.16) |
| One core, dense | 0.57 to 0.65 over four series | 0.43 to 0.65 over three series |
| One core, 5.8 kB runs | 0.56 (0.51 to 0.60) | 0.71 (0.59 to 0.79) |
| 100,000 small files (410 MB), seconds | 1.95 (1.68 to 2.10) | 4.7 (3.6 to 8.4) |
| The same with `tar` over a socket, then `sync` | 2.39 (2.34 to 2.60) | 7.5 (7.3 to 12.0) |
| 1 kB, ms | 17 to 33 over three series | 20 to 46 over three series |

Four holders are at least 6 times as fast as `curl` with `sha256sum` and `sync` (target: 2), and small files are faster than `tar` (target: at most twice as slow).

### The same machine without other load, output on tmpfs

Commit 3e11f37, alternating with 15bd44c. GB/s, median and range of three runs. This machine's slow
allocation of new pages limits every row.

| Case | Target | cep | 15bd44c |
|---|---|---|---|
| One holder | | 2.33 (1.76 to 2.46) | 0.32 (0.31 to 0.33) |
| Two holders | | 2.70 (1.75 to 2.92) | 0.55 (0.52 to 0.66) |
| Four holders | 3, **missed** | 2.82 (2.10 to 3.18) | 1.12 (0.82 to 1.49) |
| One core, dense | 0.8, **missed** | 0.78 (0.71 to 0.98) | 0.31 (0.30 to 0.36) |
| One core, 5.8 kB runs | 0.5 | 0.65 (0.53 to 0.68) | 0.35 (0.32 to 0.38) |
| 1 kB | 20 ms, **missed** | 20.1 ms (15.8 to 25.9) | 19.2 ms (15.3 to 24.9) |

The other tables of this section are from earlier commits, whose nodes had one runtime thread per core
and not at most 8. The effect of that limit has not been measured by itself.

### The same machine without other load, output on ext4

| Case | Target | Median of the runs, and range of their times |
|---|---|---|
| Four holders | 3 GB/s | 3.28 GB/s (0.99 to 1.35 s) |
| One core, dense | 0.8 GB/s | 1.01 GB/s (3.9 to 4.5 s) |
| One core, 5.8 kB runs | 0.5 GB/s | 0.57 GB/s (2.8 to 3.1 s) |
| 1 kB | 20 ms | 16.3 ms (15.0 to 17.9 ms) |

## Publication and seal

Measured with `cargo xtask bench publish ...` (after `cargo build --release`) on a 32-core virtual machine under heavy unrelated load: real processes, three schedulers, TLS, fsync on, data in the page cache. Times run from process start to exit.

`cargo xtask bench publish large`: one file of 4 GiB on ext4, range of four runs. The seal takes 0.09-0.13 s.

| Hashing threads | 1 | 4 | 16 | 32 |
|---|---|---|---|---|
| GB/s | 3.1-3.6 | 11.1-13.2 | 19-32 | 16-31 |
| GB per CPU second (target: 2) | 3.2-3.7 | 3.3-3.8 | 3.0-3.2 | 2.9-3.2 |

| Layout | Arguments | Publish | Seal | Log bytes of the seal | Slowest concurrent `cep ls` | Peak memory: scheduler / node |
|---|---|---|---|---|---|---|
| 100,000 files of 1 kB (target: 20 s in all; three runs) | `files` | 2.4-3.1 s | 1.0-1.1 s | 4.3 MB | 14-27 ms | 105 / 162 MB |
| 1 million files, one node, tmpfs | `--directory /dev/shm files --count 1000000` | 8.4 s | 8.7 s | 60 MB | 21 ms | 757 / 1,267 MB |
| 1 million files, 400 nodes, tmpfs | the same with `--nodes 400` | 1.4 s | 2.9 s | 60 MB | 368 ms | 1,025 / 18 MB |
| 400 MPI tiles, 2 million runs, 1.8 GB | `--nodes 16 tiles` | 2.3 s | 0.34 s | 47 kB | 70 ms | 27 / 28 MB |
| The same over a whole-file replica | `--nodes 16 tiles --with-replica` | 2.0 s | 2.6 s | 47 kB | 64 ms | 28 / 58 MB |

Rows without a range are single runs. "Log bytes" is the growth of one scheduler's data directory.

## Serving cost of a holder

`cargo xtask bench serve`: reading a block from the page cache and building its proof up to the root, without TLS and TCP; range of four runs. Strided blocks cost more because the holder hashes the unrequested leaves of each touched 16 KiB group.

| Block | Requested GB per CPU second |
|---|---|
| Dense, 1 MiB | 7.9-13.8 |
| Dense, 4 kB | 0.12-0.18 (23-33 µs per block) |
| 5,800 B runs at stride 14,400 | 0.95-1.5 |
| 5,800 B runs at stride 69,120 | 0.44-0.89 |
| 640 B runs at stride 2,880 | 0.38-0.69 |

## Python and Rust clients

[The benchmark's README](../bench/python/README.md) has the commands. One holder on loopback with TLS and verification, against fsspec's HTTP filesystem on nginx without either. Release builds on a 32-core virtual machine under heavy unrelated load (load average 65-70). Every result is compared with the original.

Warm reads at random offsets (`cat_file`, or `Client::read`), median (p99) in ms:

| Read | HTTP | cep, Python | cep, Rust |
|---|---|---|---|
| 4 KiB | 0.72 (2.1) | 0.63 (2.0) | 0.51 (1.5) |
| 1 MiB | 1.9 (5.0) | 2.4 (6.0) | 1.7 (3.1) |
| 16 MiB | 16 (34) | 24 (29) | 24 (37) |
| 128 MiB (a scheduled request) | 281 (324) | 344 (349) | 258 (266) |
| 8 MB basin of 12,480 runs | | | 21 (29) |

The 4 KiB read is mostly thread wake-ups, so it follows the load. Without other load its median in Python is 0.31 ms (target: 0.5) and its p99 0.50 ms, against 0.47 and 0.61 ms over HTTP. At a load average of 60-90 the median was 0.32-0.63 ms in ten runs.

Opening a snapshot with 207 MB in two variables, and selecting one basin of both (8 MB). Each run starts without connections or caches. Open + slice in ms, medians of 3 alternating runs, and the worst total:

| Format | xarray, HTTP | xarray, HTTP with 64 KiB blocks | xarray, `cep://` | `read_dataset` | Its bytes moved / selected |
|---|---|---|---|---|---|
| NetCDF-3 | 1,249 + 4 (1,369) | 634 + 2 (1,335) | 519 + 4 (713) | 18 + 31 (102) | 1.56 |
| NetCDF-4, contiguous | 140 + 348 (533) | 39 + 523 (631) | 34 + 268 (309) | 41 + 35 (77) | 1.57 |
| NetCDF-4, zlib | 106 + 293 (479) | 38 + 235 (289) | 31 + 186 (235) | 51 + 141 (294) | 1.58 |
| Zarr 3 | 29 + 92 (186) | | 34 + 81 (129) | 30 + 84 (118) | 0.91 |
| Zarr 3, sharded | 28 + 439 (593) | | 38 + 550 (626) | 35 + 337 (394) | 0.97 |

- On NetCDF-3, `read_dataset` is 13-26 times faster than HTTP. On contiguous NetCDF-4 its slice is 9.8 times faster and the whole call 6.4 times, short of the target of 10 (without other load: 11.3 and 5.9 times): h5netcdf's open takes about as long over either transport.
- Unmodified xarray is slower than over HTTP for sharded Zarr, where zarr makes hundreds of sequential reads, and by 5-10 ms when it opens Zarr, which takes two TLS handshakes.

One whole `float32` variable, with `datasets.py` on Python 3.14. One run each at load averages of 60 to 750, so the times are rough:

| Format | Peak memory of `read_dataset` / result: 68 MB, 1 GB (target 1.3) | 1 GB: `read_dataset` | `download_dataset` | `open_output` + load |
|---|---|---|---|---|
| NetCDF-3 | 1.18, 1.09 | 3.9 s | 1.9 s | 5.2 s |
| NetCDF-4, contiguous | 1.20, 1.10 | 2.8 s | 1.7 s | 3.2 s |
| NetCDF-4, zlib | 1.09, 1.03 | 15 s | 1.1 s | 13 s |
| Zarr 3, sharded | 1.09, 1.02 | 8.0 s | 0.6 s | 6.9 s |
| NetCDF-4 files of 2 MB each | **1.42, 1.38** | 16 s | 18 s | 21 s |

- Opening a NetCDF-4 file takes about 25 ms and 0.6 MB, and files are opened one after another.
- dask.distributed with 4 workers and `engine="h5netcdf", chunks={}` transfers 1.02 to 1.03 times the file.
- 32 concurrent calls of `read_dataset` on 104 MB that two of six nodes hold, at 50 MB/s each, take 3.1 s. The holders send 1.14 to 1.20 copies (`hot_datasets.py`, 2 runs).

200 fsspec readers of one 4 MiB region that one of 8 nodes holds:

| Upload of each node | Read size | Last reader done | Bytes from relays and stages | The holder alone needs |
|---|---|---|---|---|
| 20 MB/s (3 runs) | 4 MiB | 0.82-1.00 s | 100% | 42 s |
| 20 MB/s (3 runs) | 256 KiB | 1.75-2.37 s | 95-96% | 42 s |
| Unlimited (1 run) | 4 MiB | 0.58 s | 98% | |
| Unlimited (1 run) | 256 KiB | 0.76 s | 66% | |

## Many workers on one host

128 processes of `cep get --json --linger 100` request the same 16 MB file from a `cep cluster up`
cluster, under `ulimit -n 1024`, with outputs on tmpfs. One run each, on a 32-core virtual machine
under unrelated load. "Copies" is the sum of the nodes' `sent_bytes` in `cep status --json`, divided
by the file size. Memory, descriptors and threads are read from `/proc` after completion.

| Nodes with a replica | Node upload limit | Makespan | Copies sent by nodes | Descriptors, max | Anonymous memory, median / max | Threads, max |
|---|---|---|---|---|---|---|
| 1 | none | 1.6 s | 1.05 | 83 | 2.9 / 3.6 MB | 3 |
| 4 | none | 0.6 s | 1.29 | 77 | 2.7 / 3.5 MB | 3 |
| 4 | 5 MB/s | 1.5 s | 1.03 | 119 | 3.3 / 4.2 MB | 3 |

## Scheduler failover

Release build, loopback, on a 32-core virtual machine under heavy unrelated load. Each row is 10 rounds of: signal the leader, run `cep get` of a 4 kB file at once, then `cep cluster up`.

| Cluster | Signal | `cep get`, min / median / max | Restarted replica has rejoined, median |
|---|---|---|---|
| 3 replicas | SIGKILL | 0.89 / 1.05 / 1.17 s | 0.07 s |
| 3 replicas | SIGSTOP | 0.88 / 0.95 / 1.06 s | 0.08 s |
| 5 replicas | SIGKILL | 0.89 / 1.00 / 1.14 s | 0.07 s |

`cep cluster up` of a new cluster with one node returns after 0.15 s. The leader served 6,000 simultaneous TLS connections in 1.3 to 1.8 s without an election. A delay of 1.5 s before every `fdatasync` caused no election either. An empty replica caught up with a version of 400,000 files in 0.33 s.

## Sessions and failover

unshare -rn sh -c 'ip link set lo up; cargo xtask bench sessions [--sessions N] [--schedulers N]'

Real scheduler processes and real TLS clients, all clients in one process on the same 32-core virtual machine, under unrelated load (load average 20 to 100). The sessions request nothing, so the planner is idle. Failover times are from the signal to the leader until the first and the last session has reattached; the first marks the end of the election.

| Sessions, schedulers | All registered | Leader paused: first, last | Leader killed: first, last | Idle leader: cores, peak memory |
|---|---|---|---|---|
| 10, 3 | 6 ms | 1.03, 1.03 s | 0.98, 0.98 s | 0.01, 17 MB |
| 6,000, 3 (range of 3 runs) | 0.95-2.73 s | 0.92-0.95, 1.21-1.48 s | 0.92-1.10, 1.02-1.44 s | 0.20-0.29, 205 MB |
| 6,000, 5 | 0.55 s | 0.93, 1.17 s | 0.95, 1.17 s | 0.17, 204 MB |
| 17,000, 1 | 1.58 s | | | 0.46, 536 MB |

An idle session costs 133 to 138 bytes per second, both directions together and with TCP/IP headers. No session reattached without a failure. 25,000 sessions were not measured: that machine limits a process to 20,000 descriptors.

## Full-size metadata

`cargo xtask bench metadata` seals 120 TB through the real catalog and runs the real planner on `mixed` in the link model, with its CPU time on the virtual clock. A tenth of the holders is killed at 12 s, a tenth of the workers at 24 s (all restart after 10 s), and the leader at 36 s. `--all` adds the other rows, of which some stop after 45 s of virtual time. One run each, up to eight at a time on a loaded machine. Peak memory includes the model and the seal.

| Case | Longest stall | Reassignment | Rebuild | Peak memory | Ratio to the download bound | p99 wait over own download time |
|---|---|---|---|---|---|---|
| Target | 20 ms | 200 ms | 1 s | 2 GB | 1.15 | |
| mixed | 8.8 ms | 99 ms | **1.38 s** | 0.82 GB | 1.12 | 10.5 |
| mixed, 1/10 of the size | 4.8 ms | 29 ms | 0.46 s | 0.28 GB | 1.05 | |
| mixed, 4 times the size, first 45 s | 11 ms | **242 ms** | **2.26 s** | 1.10 GB | | |
| basins, first 45 s | 6.8 ms | **283 ms** | **1.51 s** | 0.49 GB | | |
| 1.16 million files, first 45 s | 7.1 ms | 116 ms | **1.26 s** | 1.43 GB | | |
| 50 million irregular ranges, first 45 s | 12 ms | **337 ms** | **1.84 s** | 1.68 GB | | |

- *Reassignment* runs from the arrival of a death at the leader until every orphaned assignment with a live holder has a new source for some of its cells. *Rebuild* runs from the election until every snapshot has been read and indexed; receivers keep pulling meanwhile.
- The whole `mixed` job takes 85 to 122 s of the planner's CPU in about 2,690 s, and 163 reports and 151 commands per request. The benchmark itself takes 4 minutes.
- The planner waits mostly for memory, so its times follow the load of the machine, a shared 32-core AMD EPYC virtual machine. With less load, the rebuild of `mixed` took 0.74 s, and `basins` took 126 ms for the reassignment and 1.23 s for the rebuild.
- At 4 times the size, and with irregular ranges, the leader's thread is saturated in the first minute. It plans between batches of reports, which keeps a starved leader assigning but lets reports and attachments queue for seconds; see the [journal](../journal/dispatch-policy.md). Deaths bypass that queue. While its 16,384 slots are full, the real leader stops reading connections and so learns of a death later, which the model omits. 16 million files were not run.
- Sealing 1,157,335 files takes 3.5 to 7.5 s of CPU and 60.5 MB of log (no hashing, network or fsync).

A split interval map (`--naive`), which only indexes and plans nothing, stops at 2 GB:

| Case | Requests indexed | Longest stall |
|---|---|---|
| mixed, 1/10, 1 and 4 times the size | 3 of 600, 6,000 and 24,000 | 12 s |
| basins | 0 of 6,000 | 12 s |
| irregular | 653 of 6,000 | 106 ms |

## The planner in the link model

`cargo xtask bench schedule WORKLOAD.json`, on commit 3e11f37. The model has the worker's windows and report schedule, but no TCP, disk or worker CPU, so a real run is usually slower. Scale `small` is the mean of seeds 41 to 43 with `--ignore-cpu-time`. Scale `wide` is one run of seed 41, with the planner's CPU time on the virtual clock. The goals are a ratio of 1.15 and 60 messages in each direction.

| | mixed | hotspot | basins | disjoint | weak-uplink | staggered | failover |
|---|---|---|---|---|---|---|---|
| Ratio, `small` | 1.12 | 1.05 | 1.18 | 1.03 | 1.16 | 1.04 | 1.30 |
| Reports / commands per request, `small` | 74 / 87 | 63 / 57 | 63 / 75 | 70 / 59 | 109 / 92 | 54 / 46 | 69 / 81 |
| Connections per worker, `small` | 27 | 15 | 30 | 16 | 30 | 22 | 30 |
| Ratio, `wide` | 1.23 | 1.14 | 1.55 | 1.10 | 1.35 | 1.18 | |
| Reports / commands per request, `wide` | 77 / 65 | 68 / 57 | 75 / 59 | 62 / 41 | 96 / 68 | 50 / 39 | |
| Connections per worker, `wide` | 23 | 14 | 38 | 15 | 60 | 18 | |
| Planner CPU, `wide` | 8.6 s | 5.1 s | 15.0 s | 6.6 s | 2.4 s | 6.2 s | |

- Under more load, three further runs took 7 to 8 s of CPU on `hotspot` and 9 to 15 s on `mixed`, at ratios within 0.01 of these.
- `basins` at `small`, and `mixed` and `staggered` at `wide`, end with a strided request whose link is full from its start. The excess is its proofs and handshakes, which the bound ignores. In `failover` the last worker is paused for 0.2 of the bound.
- On `basins` at `wide` the holders are saturated throughout, since they also send the edges that relays lack. `weak-uplink` at `wide` loses about 0.1 each while the stages fill and at the end.

## 6,400 processes on one machine

Scale `wide` (400 holders, 6,000 workers, TLS) on 32-core AMD EPYC virtual machines. One run each, every output verified. CPU is the limit, so the workers' 200 kB/s and all other rates are divided by the slowdown. The schedulers run as root, and so at a [raised priority](../docs/deployment.md).

    python bench/testbed/compare.py hotspot --scale wide --seeds 84 --output-directory out -- --slowdown 6 --timeout 400
    python bench/testbed/analyze.py out/hotspot-71-0

| Workload | Slowdown | Makespan / bound | Target | p50, p99 wait | Received / requested | Scheduler traffic (target 3%) | Mean CPU | Commit, seed |
|---|---|---|---|---|---|---|---|---|
| `disjoint` | 2 | 95 s / 83 s = 1.14 | 1.25 | 66 s, 93 s | 1.09 | **3.5%** | 56% | d6fd9cc, 41 |
| `staggered` | 3 | 148 s / 120 s = 1.23 | 1.25 | 62 s, 86 s | 1.11 | 1.8% | 56% | ebe55db, 84 |
| `hotspot` | 6 | 143 s / 120 s = 1.19 | 1.25 | 137 s, 140 s | 1.09 | 1.9% | 75% | ebe55db, 84 |
| `mixed` | 5 | 176 s / 130 s = 1.36 | 1.5 | 120 s, 148 s | 1.13 | 2.5% | 69% | 503c432, 71 |
| `mixed` with `--delay-ms 5` | 7 | 237 s / 177 s = 1.34 | | 167 s, 204 s | 1.13 | 3.0% | 71% | dc12713, 62 |
| `weak-uplink` (2,000 workers) | 2 | 98 s / 66 s = 1.48 | 1.5 | 91 s, 97 s | 1.15 | 2.0% | 54% | 7f92b4f, 71 |
| `basins` | 9 | 319 s / 197 s = 1.62 | 1.8 | 282 s, 305 s | 1.30 | **4.8%** | 63% | 7f92b4f, 71 |

- **Overhead.** The excess of received bytes is headers, handshakes, retransmissions, proofs and control messages, which the bound ignores: 9 to 30% for requests of 1 to 4 MB. Scheduler traffic is both directions over the requested bytes, replication included. Its heartbeats grow with the slowdown.
- `disjoint` was measured before the fix of overestimated download rates, which left a few workers late.
- **The two hot holders** send 1.8 times the hot region in `hotspot` and 2.4 times in `weak-uplink` (target 3), in link bytes.
- **Private memory** of a worker that has completed and lingers: median 2.1 to 3.1 MB (target 8 MB). The largest worker of `mixed` and `basins` has 8.6 to 9.1 MB.

Faults in `mixed` at slowdown 5. Killed holders and workers restart after 10 s, whatever the slowdown. A stall is the longest time without a new byte around the kills, of a request that still has a source.

| Run | Makespan / bound | Stall: p50, p99, maximum (target 2 s, **missed**) | Commit, seed |
|---|---|---|---|
| No fault, whole run | 176 s / 130 s = 1.36 | 5.0 s, 13 s, 16 s | 503c432, 71 |
| `leader-kill` | 172 s / 130 s = 1.33; the median wait grows by 6 s | 2.3 s, 15 s, 23 s | 503c432, 71 |
| `holder-kills` | 185 s / 130 s = 1.42 | 3.7 s, 15 s, 19 s; no sample for 5.6 s | 7f92b4f, 71 |
| `worker-kills` | 177 s / 120 s = 1.48 | 11 s, 18 s, 23 s; the testbed takes no sample while it kills and restarts | ebe55db, 84 |
| `all-kills`: the leader and a tenth of the holders and workers | 173 s / 127 s = 1.37 | 12 s, 23 s, 31 s; the testbed took no sample for 10 s | dc12713, 62 |

At these rates a request with slack waits longer than 2 s for its turn without any fault. All workers of these runs completed.

**Saturated cores can cause a collapse.** `basins` at slowdown 6 (503c432) used 97% of the CPU, beside a build and while the hypervisor withheld up to 24%. After two minutes thousands of leases expired at once, and the workers' probes of their holders then kept the cores saturated. 5,832 workers reported running holders as `unreachable`, 168 exited, and 117 had completed after 250 s. At slowdown 4, one of two runs without a fault collapsed, and so did a run with all schedulers paused for 14 s. See the [journal](../journal/wide-scale.md).

## Real machines

The commands are in [bench/fleet](../bench/fleet/README.md). Virtual machines with one core each (8 for each of the three schedulers from 300 machines up, 2 at 100), about six workers per machine, and rates set by `--upload-limit` and `--download-limit`. One machine carries about 100 MB/s each way in bulk, but its traffic goes through tunnels on its own core, the first packet to a new peer can be delayed by seconds, and processor speeds differ by up to a factor of 2. Seed 21, one run each. Smaller runs use scale `fleet` with proportionally fewer holders, workers and data.

**1,000 machines:** 400 holders and 6,000 workers at scale `fleet` with `--slowdown 2` (1 MB/s per worker; bound 100 s), two sites 10 ms apart, commit 2b730f5.

| Workload | Ratio | p50, p99 wait | Sustained peak | Outputs verified | Leader: CPU, peak cores, memory |
|---|---|---|---|---|---|
| hotspot | 1.20 | 110 s, 115 s | 5.9 GB/s | 6,000 (597 GB) | 118 s, 2.0, 538 MB |
| mixed | 1.81 | 111 s, 150 s | 4.9 GB/s | 6,000 (475 GB) | 221 s, 3.5, 744 MB |
| mixed; the leader is killed and 20 machines lose power for 10 s, at about 35 s | 1.93 | 124 s, 161 s | 4.9 GB/s | 5,880; the records of those 20 machines were not collected | 62 + 203 s, 2.4, 743 MB |

- `mixed` misses the goal of 1.3. That commit overestimated download rates, as did one that took 1.34 on the 27 machines below. The worker machines had 8% idle CPU (median), against 40% on `hotspot`; the tunnels took about a third and the hypervisor 17%. The leader's planning thread was 70% busy.
- Failover: by the schedulers' logs a new leader served about 1 s after the kill, and `cep status` named it after 4.8 s. Throughput fell to a quarter 15 s later and was back after 35 s. The makespan grew by 12 s.
- The two `mixed` runs had 6 and 157 temporary reports of unavailable ranges that no recorded fault justified, and the last had 14 stalls of 30 to 59 s. The reports concern a few machines, some of which had lost power or had broken links. All of those requests completed.

**27 machines:** 24 with 8 cores for the 400 holders and 6,000 workers of scale `wide`, and three for the schedulers; `--slowdown 2`, `host_affinity=false`, commit 39ae6b1, seed 61. The limits count no headers or handshakes, so the ratios are lower than the testbed's. Every output was verified, and no range was reported.

| | mixed | hotspot | basins | staggered | weak-uplink (no slowdown) | mixed; the leader is killed, and two machines lose power for 10 s |
|---|---|---|---|---|---|---|
| Ratio | 1.15 | 1.20 | 1.51 | 1.06 | 1.18 | 1.57; failover in 1.75 s |
| p50, p99 wait | 48 s, 54 s | 46 s, 47 s | 55 s, 58 s | 39 s, 53 s | 38 s, 39 s | 49 s, 64 s |

**Makespan against worker count.** The commits differ, and so does the network (three sites 10 ms apart at 100 machines, no added delay at 300).

| Machines | Workers | mixed, 1 MB/s | hotspot | Commit |
|---|---|---|---|---|
| 100 | 600 | 1.22 (1.65 at 2 MB/s) | 1.25 at 2 MB/s | 172a122 |
| 300 | 1,800 | 1.44 | | 2999848 |
| 300 | 1,800 | 1.33, with the leader killed (new leader after 1.4 s) | | 961c55c |
| 1,000 | 6,000 | 1.81 | 1.20 at 1 MB/s | 2b730f5 |

## Limits at 10 and 100 times the size

These are extrapolations from the figures above, not measurements.

**The leader's one thread is the first limit.** An assignment costs it 12 to 30 microseconds at scale `wide` and about 55 at full size, and a request has 40 to 250 of them. The load is therefore requests per second, not bytes. 6,000 requests in 20 s take a quarter to a half of a core; 6,000 in 45 minutes take 3%.

| | 10 times: 60,000 workers, 1.2 PB | 100 times: 600,000 workers, 12 PB |
|---|---|---|
| Planner CPU, job of 45 minutes | A third of a core on average, but saturated for the first minutes | 3 cores: too much |
| Planner CPU, job of 20 s | 3 to 5 cores. Rounds lengthen up to sixfold, and the job with them | Too much |
| Index memory | The budget bottoms out at 192 open regions per request: 1 to 5 GB | 10 times that |
| Rebuild after an election | 4 to 7 s, while assignments in progress continue | Longer than the 30 s of the unavailability promise; workers would pull directly |
| Periodic pass over all requests | About 20 ms, the stall limit | 200 ms |
| Sessions, request table | Within the limits | Above the 131,072 connections of a replica and the 100,000 requests of the table |
| Cells | 1 GiB, the largest size; 1.2 million of them | 12 million, which the index handles like 12 million files |

**How it would be sharded.** All planner state except link load is per region, and all of it is rebuilt from reports, so a shard needs no replicated state.

1. *By version.* Versions share only links. This helps a service with many datasets, not one job.
2. *By cell range, within a version.* Each shard owns interleaved runs of regions, and a worker splits its reports by shard. Shards share links by giving each a part of the 2.5 rounds of work per link, in proportion to its demand, and exchange only the holders' first-copy loads and the job's remaining time. Messages grow with the number of shards that a request touches.
3. *By worker group, for a hot region,* which no split by cells relieves. Each rack or group of a few thousand workers gets its own planner. A parent planner treats a group as one receiver and one relay, as the present one treats the workers of one host, and delivers each cell to a group about once.

The Raft log needs no sharding for bytes, but two entries per request make it the limit at thousands of requests per second; the request table would then be split by request ID.
