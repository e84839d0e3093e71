# The threads, windows and connections of a receiver

## Problem

At commit d4e35c2 a dense download cost 2.1 to 2.3 CPU seconds per GB, with 6 to 10 context switches per MB. A prototype with
one thread per connection (`experiments/pipeline`) has 0.2. Since bug 51 every response went to a blocking thread, and so did every read
of a relay. A worker had 5 threads at low rates and at most 8 data threads at high ones. Its window was at most 64 MiB, and 32
pulls on two connections per source.

The rooflines of one Xeon core, from `experiments/pipeline/roofline.sh`, in seconds per GB:

| Socket | AES-GCM | Verification | New huge pages and their copy | tmpfs | ext4 | Sum: memory; tmpfs | Sender |
|---|---|---|---|---|---|---|---|
| 0.12 | 0.07 | 0.24 | 0.13 | 0.29 | 0.32 | 0.56; 0.73 | 0.35 to 0.48 |

## Options for the threads

| Option | Result |
|---|---|
| Write in the connection's task | As fast as the chosen one in an earlier trial, but a slow disk delayed a report to 40 s (bug 51) |
| Bulk connections on a runtime of their own, which write in their tasks | Took 2.39 to 1.88 s/GB in that trial. Not kept: a blocked write makes its connection silent, which counts against a healthy holder, and blocks other readers of that connection. It does nothing at low rates |
| tokio's multi-threaded runtime with one spare worker | On paper: its size is fixed, so a slow worker with a large request would have a thread per core |
| One single-threaded runtime per core | On paper: connections would have to move between runtimes as the load grows |
| **Equal threads that take turns at one runtime** | Chosen: `cep-transport/src/executor` |

The write leaves its task, but not its thread. No connection therefore ever waits for a disk, and the holder monitor needed no change.
The supervisor sleeps on a `timerfd` that is armed while a job runs. A periodic check would have cost each of thousands of slow workers
several wake-ups per second. The timer, the CPU clock and `getrusage` add about six system calls per pull; `timerfd_settime` was 0.6% of a slow worker's profile.

The load is CPU time, because wall time would give a process that waits for a core more threads, and so longer waits. The fourth and
fifth thread of a slow worker were a second blocking thread and the writer of its log. That writer now ends when its queue is empty, and the pool has one thread: a test showed that under load a second still started, and stayed.

A mistake found by reading: tasks outside tokio have no cooperative budget, so a connection that always has input would have starved the
timers. Both ends now yield by time.

## Each change by itself

4 GiB on 4 cores, medians of three alternating runs. CPU seconds per GB of the worker, and GB/s.

| Change | Case | Before | After | Machine |
|---|---|---|---|---|
| Executor | 2 GiB to tmpfs, still with the final hash | 2.79, 0.72 | 2.35, 1.17 | Xeon, loaded |
| Executor, huge pages, one lock per page; not measured separately | 2 GiB into memory | 1.96, 1.50 | 1.38, 2.49 | Xeon, loaded |
| A relay reads 1 MiB ahead in place of 8 | 8 workers on 8 cores; two runs | 2.58, 2.97 | 2.36, 3.22 | EPYC, idle |
| No deferral for a pull that a relay answers at once | Saves one message per such pull; not measured by itself | | | |

Tried on the idle EPYC, and not kept. The first figures are those without the change.

| Trial | To tmpfs: 1.42, 2.63 | Into memory on 16 cores: 1.89, 5.60 | 8 workers: 2.58, 2.97 |
|---|---|---|---|
| A thread that waits for a new huge page allocates the next ones | 1.38, 2.70 | 1.89, 5.77 | |
| 1.5 threads per core | 1.41, 2.54 | | |
| Pulls of 256 KiB, which fit the core's cache | 1.69, 2.09 | 2.25, 3.38 | 2.75, 2.80 |
| Pulls of 2 MiB | | 2.08, 4.26 | |
| Pulls of 512 KiB and a window of 8 MiB | 1.70, 1.97 | | |
| A holder reads 1 MiB ahead | 1.42, 2.54 | | |
| Relay from the verified buffers of the last 8 MiB; of the last 32 MiB | | | 2.62, 2.92; 2.77, 2.76 |

The last (`experiments/relay-buffers.patch`) was expected to save the 9% of `pread` and its zeroing. The likely reason for its loss is that retained frames
cannot be reused, so each response is received into cold memory. Its hit rate was not measured.

### io_uring and `O_DIRECT`

`pipeline write`, 1 GiB in blocks of 1 MiB and then `fdatasync`, on the loaded Xeon with a virtual disk. The rates on ext4 are noisy.

| Output | `pwrite`: s/GB, GB/s | io_uring with 8 writes in flight |
|---|---|---|
| tmpfs | 0.32, 2.6 | 0.35, 2.9 |
| ext4 | 0.36, 1.0 | 0.38, 0.5 |
| ext4 with `O_DIRECT` | 0.05, 1.1 | 0.013, 1.7 |

io_uring gains nothing for buffered writes. Sockets were not tried: a response of 1 MiB takes only a few calls. `O_DIRECT` would save about a
quarter of a worker's CPU time on a disk, and io_uring would restore the rate that synchronous writes lose (1.69 to 1.32 GB/s in an earlier
trial in cep). It is not used: relays and the user's program would read from the disk, and it needs aligned offsets, which packed strides
lack. It is the next thing to try for a dense output that exceeds the page cache.

## A long round trip

`bench/testbed/round_trip.py`, 80 ms, one holder. Linux's send buffer of 4 MiB limits one connection to about 45 MB/s. The limits of the window
and of a source's pulls now grow with the product of rate and round trip, and a source gets a connection per MiB of that.

| Variant | Time to 1 GB/s | Steady MB/s; plain TCP with 32 connections |
|---|---|---|
| A new connection only when the least loaded one is busy, which a handshake prevents: one per two round trips | 8 s | 1,118; 1,552 |
| By the bytes of all connections | 5.8 s | 1,397; 1,541 |
| Also, a connection gets only one pull during its handshake; on the idle EPYC | Not measured | 1,568; 1,561 |

A whole download of 8 GiB reached only 63% of plain TCP (809 against 1,277 MB/s), which opens all 32 connections at once. cep needs about 1 s for
the scheduler and the handshakes, and then grows its window and its connections in turns. A remembered rate per source would shorten that.

## Results, and what stands in the way

Against d4e35c2, alternately, with the removal of the final hash. *Idle* is a 32-core EPYC, before the last two changes of the relay. *Loaded* is 8 reserved
cores of a busy Xeon, without link-time optimization.

| Case | Machine | d4e35c2 | Now | Prototype |
|---|---|---|---|---|
| Dense to tmpfs, 4 cores: s/GB, GB/s | Idle | 2.11, 1.65 | 1.42, 2.63 | 1.81, 2.03 |
| The same | Loaded | 2.17, 1.27 | 1.44, 2.17 | 1.22, 2.88 |
| Dense to ext4 | Loaded | 2.38, 1.11 | 1.56, 1.62 | 1.47, 1.43 |
| `Client::read` of 1 GiB, one holder, with the start of the process | Idle | 1.91, 1.52 | 1.32, 2.75 | |
| 4 GiB into memory, 16 cores | Idle | 2.67, 2.44 | 1.89, 5.60 | 2.34, 5.72 |
| 1 GiB into a pipe | Loaded | 1.84, 1.46 | 1.89, 1.43 | |
| 8 workers that relay, with the shorter read-ahead | Idle | 3.09, 2.52 | 2.36, 3.22 | |

One run each on the idle machine: the ratio to the bound, and CPU seconds per GB of the machine and of the workers.

| Workload | d4e35c2 | Now | `control` |
|---|---|---|---|
| `basins`, `small` | 1.246; 61.5, 50.5 | 1.259; 52.9, 40.3 | 12.4, 5.0 |
| `mixed`, `small` | 1.156; 41.4, 31.5 | 1.155; 36.9, 25.7 | 11.5, 4.6 |
| `hotspot`, `fast` | 1.754; 11.5, 9.9 | 1.557; 9.0, 7.3 | 7.5, 6.5 |

A second idle run, of the final design, had these figures for d4e35c2 and now. To tmpfs: 2.24, 1.55 and 1.52, 2.30. To ext4: 2.26, 1.57 and 1.40, 2.55, where the
prototype took 2.15. `Client::read`: 1.29 and 2.69 GB/s. A pipe: 1.40 and 1.50 GB/s. 8 workers: 3.37 and 2.67 s/GB. `basins`: 1.240; 63.6 and 1.251; 54.6. `mixed`: 1.147; 43.5 and
1.158; 38.2. **`hotspot` at `fast` had the ratio 1.755,** or 1.48 times the time of `control`, against 1.557 in the first run. The cause is unknown: the relay's two changes, those of
the planner, or noise. With 12 workers on the loaded machine, the ratios were 1.09 and 1.06 before those changes, and 1.07 and 1.13 after them.

Commit 501c5b34 against 8dccc11, alternately on an idle EPYC: scale `small`, seed 911, one run each. No ratio grew by more than the permitted 0.03; `hotspot` came closest, with 0.024.
The differences include all other changes between those commits.

| Workload | Ratio: 8dccc11, 501c5b34 | Mean wait, s | Workers' CPU seconds per GB |
|---|---|---|---|
| `mixed` | 1.147, 1.155 | 11.8, 11.9 | 32.2, 26.4 |
| `hotspot` | 1.085, 1.109 | 13.4, 13.5 | 25.9, 18.9 |
| `disjoint` | 1.033, 1.030 | 12.8, 9.8 | 27.0, 20.2 |
| `weak-uplink` | 1.125, 1.110 | 18.9, 18.9 | 18.2, 14.1 |
| `failover` | 1.298, 1.294 | 12.5, 12.5 | 33.9, 26.6 |

The mean wait of `disjoint` meets its target of 10 s with `order_unshared=true`, which was then the default. It is now off, and these runs were not repeated without it.

- **A fast worker** is limited by CPU time: verification 21%, new pages 15%, the copies of rustls 10%, the socket 8%, the write 8%, AES 7%.
  Twice the old rate needs about 1.15 s/GB, so the copies in user space would have to go. That needs decryption in place, which rustls does not offer.
- **A relay** costs the sum of a worker and a holder. Even the prototype's two ends would reach only 0.57 of the old cost.
- **A slow worker** pays per pull, with cold caches: 2.4 wake-ups and about 16 system calls for each. No function has 4% of the profile of `basins`. The store
  takes 29%, TLS and sockets 22%, the state machine 12% and the runtime 11%. Half of the old cost needs fewer pulls, and larger ones lengthen the makespan
  (`data-plane-cost.md`).
