# What the fixes of `bugs/` cost together

e2b03d5 and 5aab6fc ran alternately, three times each, on an idle machine with 32 AMD EPYC cores. `publish`, `seal`, `scrub` and
`drain` were not timed, nor was any fix by itself.

```sh
bench/datapath/run.py holders-4 dense-core files 1kB --gibibytes 2 --file-count 30000 --repeats 1
python bench/testbed/generate_extended.py mixed --scale small --seed 9101 > mixed.json
python bench/testbed/run.py mixed.json --adapter cep
```

| Case | e2b03d5: median (range) | 5aab6fc |
|---|---|---|
| `mixed`, makespan | 14.78 s (14.73 to 14.93) | 14.84 s (14.79 to 14.99) |
| `mixed`, CPU time of the workers | 187 s (186 to 226) | 266 s (253 to 269) |
| 2 GiB from four holders | 700 ms (686 to 1,134) | 875 ms (824 to 883) |
| 2 GiB on one core | 2,864 ms (2,561 to 3,045) | 2,777 ms (2,708 to 3,091) |
| 30,000 small files | 816 ms (743 to 821) | 996 ms (903 to 1,089) |
| 1 kB | 12.6 ms (11.2 to 13.1) | 15.0 ms (13.6 to 15.6) |

All outputs were correct. The probable cause of the workers' CPU time is that output writes and relay reads now run on
another thread (bug 51).

7ae4301 and 4773915 were compared in the same way, with seed 9202.

| Case | 7ae4301: median (range) | 4773915 |
|---|---|---|
| `mixed`, makespan | 14.94 s (14.81 to 14.99) | 14.94 s (14.89 to 15.21) |
| `mixed`, CPU time of the workers | 272 s (265 to 308) | 280 s (271 to 289) |
| 2 GiB from four holders | 965 ms (882 to 1,935) | 1,092 ms (1,076 to 1,166) |
| 2 GiB on one core | 2,793 ms (2,764 to 2,974) | 4,034 ms (3,861 to 4,229) |
| 30,000 small files | 962 ms (952 to 1,031) | 1,318 ms (1,223 to 1,475) |
| 1 kB | 16.8 ms (15.3 to 17.1) | 17.2 ms (16.8 to 17.6) |

All outputs were correct. The probable cause of the longer downloads is the hash of each output before its rename (K55).

e2b03d5 and 13c6647 were compared in the same way, with seed 9303. The last four rows are commands on a local cluster with two
nodes, for one file of 1 GiB and 20,480 of 1 KiB. Later fixes were not timed.

| Case | e2b03d5: median (range) | 13c6647 |
|---|---|---|
| `hotspot`, makespan | 13.71 s (13.68 to 13.80) | 13.55 s (13.54 to 13.58) |
| `basins`, makespan | 15.18 s (15.14 to 15.29) | 15.84 s (15.33 to 16.65) |
| `publish` | 219 ms (217 to 244) | 302 ms (295 to 362) |
| `seal` | 205 ms (203 to 219) | 215 ms (213 to 250) |
| `scrub` | 1,792 ms (1,544 to 1,889) | 1,916 ms (1,748 to 2,015) |
| `drain` | 1,411 ms (1,403 to 1,437) | 1,602 ms (1,596 to 1,801) |

All outputs were correct.

d4e35c2 and 15322cf, which has the new detector, the connection pool and admission control, were compared in the same way, with seed 9511. The reads are the medians of
`examples/time_reads.rs` from one node, and the download goes to tmpfs.

| Case | d4e35c2: median (range) | 15322cf |
|---|---|---|
| `mixed`, makespan | 14.92 s (14.80 to 14.94) | 14.81 s (14.76 to 15.26) |
| `mixed`, CPU time of the workers | 257 s (255 to 307) | 256 s (256 to 263) |
| `failover`, makespan | 16.07 s (16.00 to 16.17) | 16.21 s (16.16 to 16.26) |
| Read of 4 KiB | 0.296 ms (0.283 to 0.298) | 0.307 ms (0.302 to 0.316) |
| Read of 1 MiB | 2.08 ms (2.07 to 2.27) | 2.18 ms (2.02 to 2.18) |
| Read of 128 MiB | 207 ms (104 to 236) | 206 ms (204 to 219) |
| Download of 1 GiB | 0.76 s (0.74 to 1.52) | 0.75 s (0.74 to 0.79) |

All outputs were correct.
