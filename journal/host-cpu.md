# The CPU time of a host with 128 tasks

## Problem

On [100 real hosts](time-breakdown.md) of 2 cores, a host was busy for 13 CPU s/GB, against a limit of about 4.5. Small reads had a p99 of 15 s, and
the tasks of a killed agent stayed peers until their end.

**Local workload.** One host of `mixed --scale site-10` (128 tasks, 2.9 GB of outputs on ext4), with its agent and a cache of 1 GiB on 2 cores, and two nodes
on other cores. Builds have no LTO, and the machine was busy, so differences below 5% mean nothing. It took 8.0 to 9.9 CPU s. Receiving, decrypting,
verifying once and writing are 2.8 s of that, so the ratio to the limit is that of the real hosts.

## Changes

| Change | Measured |
|---|---|
| A sealed buffer of shared memory for each task replaces the copies through the socket. Batches of up to 4 MiB, adjacent pieces in one write, one journal write per frame | 8.0, 8.5 → 8.0, 7.9 CPU s. Page faults 206,000 → 184,000 |
| The agent separates requested bytes from edges while it copies. The task caches no record. Its timers share one tick | Page faults 184,000 → 140,000. With the first row, 9.8, 9.9 → 7.9, 8.6 CPU s |
| The same, with the link limited to 100 MB/s | 13.1 → 12.2 CPU s; context switches 90,000 → 65,000 |
| Small requests are fetched like direct reads while the host has a large one | The slowest `cep get` of 64 KiB during the job: 1.7 to 3.8 s → 0.3 s |
| A stream behind an agent keeps no consumed bytes, and its window depends on its size | 128 streams of 32 MiB: page faults of the tasks 419,000 → 190,000, and no gain in CPU time here |
| A block is announced only to the tasks whose bounds contain it. The futures of the start are boxed | Not measured by themselves. The profile had 2% and 80 page faults per task for them |
| A group whose receiver has nothing to pull is replaced after an eighth of its delay | No gain with 128 tasks 8 ms apart on 8 cores. The log of a run had shown a task that waited 0.3 s for its replacement |

**Wrong guess.** The socket's two copies and its allocations were 15% of the profile, so shared memory was to give a large gain. The one copy
that replaces them reads memory that is in no CPU cache, and took 7%; the buffer's page faults took most of the rest.

**Why small reads waited.** A small task joined the receiver whose union covered it, and so got its bytes when that pulled their cell.

## Rejected without a trial

| Option | Why |
|---|---|
| Tasks map the cache itself | It saves the one copy, 4 to 7% here. Shared memory has no huge pages by default, and is [three times as expensive to fill](host-agent.md). A mapping outlives a revocation, and a slab could be reused only when every reader has released it |
| `vmsplice` of the cache's pages | A user's pipes get 64 MiB in all, and a task could keep a page and see its later content |
| Reuse of a slab as soon as its tasks have read it, on every host | The agent cannot know whether a later task or another host needs it, and `staggered` must stay at 1.05 copies. The first touch of the cache was 2% here |

## Reuse of slabs where memory is expensive

I first estimated the cache's first touch at 8% on the real hosts. A later profile there had 14%, or about 5 s per GB, which is more than pulling the bytes costs.
The cache now times the first page of each new slab. Above 1 s/GB, and beyond a third of its capacity, it reuses slabs that only their first tasks have read, and grows
with 3% of a core. **Its gain is not measured,** since memory is cheap on this machine. It has two possible costs: relays lose their bytes earlier, and each eviction
changes the receiver's window, which is work for the leader.

## At full size

`bench/one_host.py` on an idle 32-core EPYC, with all but the last change of the table. Makespan, and CPU seconds per GB, of one or two runs after a warm-up.

| Case | Agent | Control | Target |
|---|---|---|---|
| `together` | 2.32, 2.33 s; 2.25 | nginx 3.31, 3.39 s; local copies 1.44, 1.54 | **Missed:** 0.69 of nginx's time (0.5). 1.5 times the CPU time (1.5) |
| `staggered` | 1.15; 1.00 copies | Local copies 0.58 | **Missed:** 2.0 times (1.5). It did not time out |
| `disjoint` | 1.22, 1.35 s | No agent 0.93 s | **Missed:** 38% slower (10%) |
| `single` | 1.45, 1.56 s | No agent 1.28, 1.31 s | **Missed:** 16% slower (10%) |
| `streams`, through pipes | 2.79 s; 3.54 | Local copies 1.27 | **Missed** |

On 8 cores of a busy machine, `null-streams` with a file of 2 GiB takes 1.26 and 1.37 CPU s/GB, which **misses** the target of 1; local reads take 0.33. `same-streams` needs
0.85 GB of memory, and 12.1 GB without an agent (target: a quarter).

`bench/python/shared_agent.py`: 1.000 copies for 64 Zarr readers, and 1.003 for 32 staggered calls of `read_dataset` (target: 1.1).

## Return to a restarted agent

A task whose agent has failed pulls by itself for 11 s, in which its own detector would suspect a holder. If that has found nothing, it counts as the last status of
an agent, and the next agent is treated like any successor. So the 30 s need no new rule (`return_to_agent_delays_report.py`: reports after 16 to 20 s). In the local workload with download limits, all 128 tasks returned, and their outputs were correct.
The task drops its pulls at a moment when it stores none, and returns only to an agent that has accepted its credential. A task that has left because of a
suspect holder never returns: the two detectors could disagree, and each change would start the other's clock again.

## Two bugs that these runs found

- **A stall of 8 s,** in 2 of 22 runs in which tasks arrived 8 ms apart. A replaced receiver keeps the positions that it has in flight. If their pull ends without
  them, it has an assignment and no room, and its successor's pull waits there until the deferral ends. That cause is inferred from the code and the duration.
  A receiver without tasks now has room, and 32 further runs had no stall. There is no deterministic test.
- **A false report** from the chaos checker, and in 14 of 16 tasks of `departure_without_leader_reports_healthy_holder.py`. Without schedulers, a holder that gets no pull is
  suspect after 8 s, and the time that the task had waited for its agent left none for a ping. It now gets 1.5 s.

## What stands in the way

1. **The first touch of the outputs' page cache.** On a real host `pwrite` was 28% of the busy time, and its copy less than 1%. No change of the agent affects that.
2. **The local profile is flat.** Of 7.4 s: the agent's pulls 2.4 (hashing 0.5, copies 0.8, decryption 0.15), the tasks' writes 2.0, the start and the timers of
   128 processes 1.3, the copy to the buffers 0.4, and the hashes and bookkeeping for each task's journal 1.3. The last is mostly for strided tasks: each needs the siblings of its own runs,
   which the agent hashes again if it has those leaves.
3. **A process costs 7 ms and 590 page faults,** of which 160 are relocations of the executable.
4. **A stream is copied three times:** to its buffer, into its window, and out of it, at 0.15 to 0.2 s/GB each. Blocks that the consumer owns would save the last.
5. **A task of some MiB that overlaps far larger ones** still joins their receiver, and may wait until their end.

## One host, before and after all these changes

`bench/one_host.py` on an idle machine with 32 cores, three alternating runs each. Each cell has the makespans in seconds, and then the CPU seconds per GB.

| Case | 4cb6b504 | 55b0eb67 | Control, beside 55b0eb67 |
|---|---|---|---|
| `together` | 2.05 to 2.37; 2.27 to 2.51 | 2.03 to 2.13; 1.80 to 2.09 | nginx: 2.62 to 3.35; 2.04 to 2.07. `local`: 0.79 to 0.88; 1.33 to 1.46 |
| `disjoint` | 1.22 to 1.31; 4.29 to 4.44 | 1.19 to 1.41; 3.53 to 3.58 | Without an agent: 0.78 to 0.80; 2.84 to 2.89 |
| `single` | 1.41 to 1.63; 3.77 to 4.10 | 1.36 to 1.42; 3.49 to 3.56 | Without an agent: 1.17 to 1.27; 2.81 to 3.19 |

In the medians, `together` takes 0.72 of nginx's time with 1.27 times the CPU time of `local`. The agent slows `disjoint` by 61%, and a single task by 13%.

## With 320 tasks on real hosts

**The question for several machines.** A host of [the full-size run](full-size.md) used 63 CPU seconds, and its controls explain 23. What is the rest? The first use of pages
and the tunnels cost nothing on the development machine, so 3 virtual hosts of 2 cores ran 320 tasks each, beside 4 holders (`bench/fleet/machine.py`, 1.9 GB distinct, 3.5 GB of outputs).

A profile of one host at 6d895e40, which took 19 s:

| CPU s | What |
|---|---|
| 6.7 | The first use of pages: 4.1 for the outputs, 2.6 for the cache. It is 2.5 s/GB with pages of either size, and up to twice this total in other runs |
| 6.0 | The rest of the agent: 0.6 hashing, 0.7 copying, then a flat profile |
| 6.3 | The rest of the writes: 2.2 `pwrite`, 0.7 `sync_file_range`, 1.0 `fdatasync`, 1.2 in the kernel's workers, and the tasks' own code |
| 3.3 | The tunnel |
| 2.5 | The timers, heartbeats and progress lines of tasks that wait: 0.5 ms for each task and second, in 8 wake-ups |
| 2.4 | The start of 320 tasks |
| 3 | The measuring scripts, the state files and the final check |

So a part of the 63 s was the waiting itself: 128,000 tasks that live for 52 s cost each host about 9 s, with the scripts that read their lines.

Each row includes those above it, except the last. Means of 2 runs on 3 hosts, alternating, without LTO:

| Change | CPU s of a host | Range | Its last task ends, s |
|---|---|---|---|
| Before | 37.8 | 32 to 45 | 21.4 |
| No early writeback. It now applies to packed outputs from 64 MiB | 33.6 | 30 to 38 | 19.5 |
| `fallocate` from 1 MiB in place of 16 MiB. Scattered writes between frequent syncs otherwise allocate an extent each | 31.1 | 30 to 32 | 18.2 |
| The agent's frames fill their slot of 1 MiB, in place of 256 KiB | 29.7 | 27 to 33 | 17.6 |
| Only `--uncached` | 34.3 | 31 to 38 | 19.9 |

The larger frames cost memory: a task now touches its whole buffer of 2 MiB, so the agent's peak rose from 1.2 to 1.4 GB. `--uncached` stays off, for [the earlier reason](output-writes.md#outputs-that-bypass-the-page-cache).

`cep get` also touched 576 KiB of stack, since one function held the futures of all commands. That was 144 of its 636 page faults, and is gone. Its gain in time was not measured.

**Wrong guess.** I expected the start of the processes to be the largest part that we control. It is 8%.

**Not done.** Two of a waiting task's wake-ups per second are tokio's second wake-up for a distant timer. Ticks aligned with its timer wheel would avoid them, for about 2% of a host, but would depend on that wheel's internals.
