# What the changes since 9f269689 cost

Commits 9f269689 and 3ba22011 ran alternately on a 32-core virtual machine (AMD EPYC) that ran nothing else, as release builds with thin LTO and default settings.
A cell has the median and the range of three runs, unless its row gives another number. Lower is better. [The testbed's results](testbed-regressions.md#results) are separate.

## One host with 128 tasks

`bench/one_host.py --seed 9301`, changed so that both builds have an agent. Every output file was compared with its source. For the two cases with streams, only the exit statuses were checked, and for `same-streams` the byte counts.

| Case | Seconds: 9f269689 | 3ba22011 | CPU s/GB: 9f269689 | 3ba22011 |
|---|---|---|---|---|
| `together` | 1.97 (1.92-2.04) | 1.81 (1.79-1.84) | 1.90 (1.86-1.92) | **1.97** (1.95-1.99) |
| `staggered` | 5.15 (5.15-5.15) | 5.15 (5.15-5.16) | 1.02 (0.99-1.03) | 1.01 (0.99-1.02) |
| `disjoint` | 1.20 (1.16-1.27) | 1.20 (1.15-1.22) | 3.65 (3.64-3.71) | **3.85** (3.84-4.01) |
| `single` | 1.40 (1.38-1.43) | 1.39 (1.39-1.41) | 3.69 (3.59-3.77) | 3.62 (3.60-3.65) |
| `null-streams` | 2.25 (2.20-2.27) | 2.09 (2.04-2.12) | 2.24 (2.24-2.26) | **2.35** (2.32-2.37) |
| `same-streams` | 1.41 (1.39-1.48) | 1.45 (1.39-1.46) | 3.23 (3.12-3.28) | 3.24 (3.09-3.33) |

Two cases are 7% to 8% faster. Three use 4% to 5% more CPU time, and the cause was not traced. The host's link carried 1.00 copies in every run.

## One reader, and publication

The reads used `bench/datapath/run.py --server-core-count 4 --file-count 50000`, with the reader on 4 cores and a further shape of 32 MiB. The output of each case's untimed first run was compared with its source.
Each `cep publish` had its own files, which were synced on ext4 and in the page cache, and could use all cores. The seal is not timed. Every published version was downloaded and compared.

| Operation | ms: 9f269689 | 3ba22011 |
|---|---|---|
| 4 GiB to ext4 | 1,407 (1,366-1,497) | 1,428 (1,415-1,501) |
| 32 MiB to ext4, 9 runs | 61.7 (46.2-81.7) | 67.6 (57.8-88.0) |
| 50,000 files of 4 kB on average, to tmpfs | 628 (606-629) | 639 (624-748) |
| 1 kB to tmpfs, 30 runs | 12.4 (11.7-14.5) | 12.4 (11.4-13.4) |
| `cep publish` of 1 GiB | 97 (96-111) | **484** (472-490) |
| `cep publish` of 20,000 files of 4 KiB | 282 (276-287) | **517** (496-583) |

The medians of the reads are up to 10% higher, but all their ranges overlap. **Publication of cached files takes 5.0 and 1.8 times as long.**
That agrees with the earlier measurement of [reading the published bytes from the disk](publication-reads-the-disk.md); these runs did not isolate that change.
