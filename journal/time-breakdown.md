# Where the time of the main job goes

**The question for many machines.** With 128 tasks on each host, which of a host's cores, its link, the holders and the leader limits
`mixed`, and why are the last hosts last? One machine cannot show that: 128 tasks of one host already fill its cores.

## Method

[`bench/fleet/machine.py`](../bench/fleet/README.md#where-the-time-goes) runs `mixed` with 128 tasks of 13 to 32 MB on each host, with default settings and no throttle.
All tasks start at once, and every output byte is compared afterwards. Each host also reads 64 KiB at a random offset about every 2 s.
Each machine samples its cores once a second. A host's idle time is attributed to what its tasks were waiting for.

**This is not the target's size or hardware.** The target has 1,400 machines with links of 100 Gbit/s. At most 1,000 virtual machines with 2,048 cores in all
can be had. Hosts and holders have 2 cores here, and schedulers 8. Their traffic goes through tunnels on those cores, and their speeds differ by up to a factor of 2.
A process can have 20,000 descriptors. Without agents each task holds a connection to the leader, so about 150 hosts are the most that 8dccc11 can serve here.

**The limit** is the greatest of three times, for the host with the most bytes, at the median host's speeds. Those are measured just before, on all machines at once.

| Limit | How it is counted |
|---|---|
| Link | The host's distinct bytes, at the rate of plain TCP from 8 random machines |
| Disk | Plain writes and syncs of files of the outputs' sizes |
| CPU | The CPU time of those two, plus 0.36 s/GB to decrypt, verify and encrypt the distinct bytes, over the cores |

It leaves out the holders' first copies, which need about 3 s, proofs, and the start of 128 processes.

## Before any speed work (8dccc11, seed 4002, one run)

| | |
|---|---|
| Hosts, tasks, holders | 100, 12,800, 40 |
| Limit | 9.3 s (link; CPU 7.1 s, disk 1.3 s) |
| Makespan | **93.8 s, 10.1 times the limit** |
| Hosts with all tasks acknowledged: 50% / 90% / last | 8.6 / 9.4 / 10.0 s |
| With a first byte for all tasks | 17.2 / 23.3 / 34.8 s |
| With all tasks complete | 68.0 / 76.1 / 93.8 s; the long tail is 17.7 s |
| One task: p50 / p99 | 59.7 / 85.1 s |
| One small read: p50 / p99 | 9.1 / 13.8 s |
| Hosts' cores up to the 90% | Computing 23%, kernel (network, files, thread switches) 45%, disk 0%, taken by the hypervisor 14%, waiting for sources 6%, for the acknowledgement 1%, finished 11% |
| Holders' cores up to the 90% | Computing 10%, kernel 23%, hypervisor 16%, idle 51% |
| Leader | 1.9 cores; its busiest thread 82% |
| A host's link | 1.09 copies of its 2.0 GB of distinct bytes |
| Why the last 3% were last | Slower machines, with the same work: the hypervisor took 26% of their cores, and plain TCP reached 171 MB/s there against 262. They waited 4% of the time |

**The hosts were busy, so each must do less.** A host spent about 100 CPU seconds on 2.8 GB of outputs, or 35 s/GB, where one fast download costs 2 s/GB on a large machine.
So the cost is per task and per pull, not per byte. With only 10 hosts, the median host still needed 53 s, which rules out the leader and the size of the cluster as the first cause.
In a profile of one of those hosts, `pwrite` and `fdatasync` had 5% each, the socket calls 6%, and encryption 0.5%.
The leader comes next: it acknowledged about 1,300 requests per second, and its thread was nearly saturated at a tenth of the target's tasks.

## With agents (seed 4002, one run each, on new machines each time)

| | First agent (eb7cc9f2, without LTO) | One receiver per host (be5a22e8) |
|---|---|---|
| Limit | 9.8 s (link; CPU 7.3 s) | 8.1 s (link; CPU 6.3 s) |
| Makespan | Over 80 s: 8,691 of 12,800 tasks were complete | **40.8 s, 5.0 times the limit** |
| Hosts with all tasks acknowledged: 50% / 90% / last | 5.2 / 5.3 / 5.7 s | 1.1 / 1.2 / 1.3 s |
| With a first byte for all tasks | 67 s / over 80 s | 24.6 / 28.9 / 31.5 s |
| With all tasks complete | Over 80 s | 28.5 / 30.8 / 40.8 s; the long tail is 10.0 s |
| One task: p50 / p99 | 75 s / over 80 s | 24.7 / 33.9 s |
| One small read: p50 / p99 | 14.2 s / over 30 s | 1.2 / 15.5 s |
| Hosts' cores up to the 90% | Computing 15%, kernel 27%, hypervisor 10%, waiting for sources 44%, for the acknowledgement 3% | Computing 14%, kernel 50%, disk 0%, hypervisor 8%, waiting for sources 20%, finished 7% |
| Holders' cores | Idle 64% | Computing 8%, kernel 23%, hypervisor 7%, idle 63% |
| The leader's busiest thread | 77% | 86% |
| A host's link | 1.01 copies | 1.05 copies |
| Why the last 3% were last | Not finished | Mostly waiting: 29% of their time, against 20%. They had 4% less work, and plain TCP reached 203 MB/s there against 267 |

**The first agent moved the bottleneck, and gained nothing.** It merged only tasks that overlap, so a host had about 55 receivers, and the leader planned for
5,500. The hosts then waited for half of the time. The second column also has the cheaper data path and the leader's changes, so it does not show the gain of merging by itself.

**With faults** (be5a22e8, the same machines, empty agents, warm node caches), the leader, one holder and one host's agent were killed. The two servers were started again 10 s later.
The launchers began 4 to 11 s late, so the faults came a few seconds into the job, and these times include that delay. Half of the hosts were complete at 61 s and 90% at 62 s.
Two were not at 70 s, among them the one without its agent, which also reported unavailable ranges 7 times. No checked output was wrong. The hosts received
about 40 MB/s each for the whole run, and waited for 56% of the time, while the new leader's thread was 56 to 93% busy. So the job took about 1.8 times as long. Why is not traced.

### What stood in the way at be5a22e8

1. **The planner's thread, even with 100 receivers.** It was at 75 to 99% throughout. A host's union is sparse, so searches probably spend their time to sample
   and compare selections: `find_partition` and `Extent::find_run` lead its profile. Hosts wait 20% of the time, and 56% after an election.
   The link model agrees. With each host as one worker of 200 MB/s and a planner that costs no time, this workload takes 11.4 s, or 1.04 times its floor. The planner then needs
   18.5 CPU seconds for 58,588 assignments, or 316 µs each (a build without LTO, on a busy machine). Not tried: a request is dense or sparse as a whole, although most regions
   of such a union are dense, so that flag could belong to each region.
2. **New pages.** Allocating and zeroing pages is 31% of a host's busy time, and `pwrite` as a whole 28%. These machines return free memory to the hypervisor, so the first touch of a page is slow.
   The control of the outputs writes to pages that it has just used, so the limit leaves that cost out, and is too low for these machines.
3. **Small reads** share the host's saturated cores and the leader's queue. Their p99 of 15 s is not traced.

Larger clusters were not run: with the planner saturated by 100 hosts, 700 would only show that again.

## With a planner that adapts its effort (seed 4002, one run each)

**The questions for many machines.** Do hosts still wait? How much of their time is the first use of pages, which one large machine does not show? Why does throughput stay low after an election?

| | [Planner's effort](planner-effort.md), [shared buffers](host-cpu.md) (5cdd18c8) | Also snapshots as differences, and reused slabs (e2a24273) |
|---|---|---|
| Limit | 10.8 s (link; CPU 7.7 s) | 11.1 s (link; CPU 7.7 s) |
| Makespan | Over 42 s: 289 tasks were not complete | **53.1 s, 4.8 times the limit** |
| Hosts with all tasks acknowledged: 50% / 90% / last | 4.7 / 4.8 / 5.0 s | 1.1 / 1.4 / 1.7 s |
| With a first byte for all tasks | 26.4 / 37.5 s / over 42 s | 20.1 / 27.1 / 44.1 s |
| With all tasks complete | 33.2 / 40.6 s / over 42 s | 27.0 / 31.7 / 53.1 s; the long tail is 21.4 s |
| The median host over the limit (3.5 at be5a22e8) | 3.1 | 2.4 |
| One task: p50 / p99 | 28.0 s / over 42 s | 21.3 / 38.2 s |
| One small read: p50 / p99 | 0.25 / 4.1 s | 0.18 / 1.4 s |
| Hosts' cores up to the 90% | Computing 12%, kernel 37%, disk 0%, hypervisor 13%, waiting for sources 19%, for the acknowledgement 4%, finished 15% | Computing 14%, kernel 45%, disk 0%, hypervisor 12%, waiting for sources 16%, finished 13% |
| Holders' cores | Idle 53% | Computing 9%, kernel 23%, hypervisor 15%, idle 52%. The busiest had no idle time |
| The leader's busiest thread | 75%; 88 to 99% from 13 s on | 48%; at most 69% after the first 3 s, in the samples of every other second |
| A host's link | 1.03 copies | 1.04 copies |
| Why the last 3% were last | Slower machines: the hypervisor took 37% of their cores | The same: it took 26%, against 12%, and they waited 4% of the time. They had no more work |

These machines were slower than the earlier ones: plain TCP reached 204 to 216 MB/s, against 262 to 267. So only ratios compare, and the makespan's, 4.8 against 5.0, shows no gain:
the slowest virtual machine decides it.

**The model's gain did not appear at first.** The benchmark has no evictions. On real hosts the agent's cache was full after 13 s, and from then on the leader indexed whole unions again.
The second column applies only the differences. Its two changes were not measured apart.

Further runs on the same machines had warm node caches, so each is an upper bound on its gain:

| Run | Hosts complete: 50% / 90% / last | The same machines before |
|---|---|---|
| 5cdd18c8, `CEP_UNCACHED=1` | 29.3 / 35.9 s / over 42 s | 33.2 / 40.6 s |
| 5cdd18c8, the leader, a holder and an agent killed at 7 s | 33.8 / 36.6 s / over 50 s, with 72 tasks left and 2 reports | 33.2 / 40.6 s |
| e2a24273, agents with 3 GB of cache | 22.8 / 28.2 / 45.5 s; the leader's thread 37% | 27.0 / 31.7 / 53.1 s |

So the faults no longer slow the median host, where they had cost 1.8 times. No checked output was wrong in any run.

## 300 hosts, with faults

**The question for many machines.** After the leader, 1% of the hosts and 2% of the holders fail at the peak, does throughput return, or do handshakes and incast
sustain an overload? With 100 hosts it returned, but the leader's thread was half idle there. The model saturates that thread at about 300 hosts, so this is the smallest cluster that can show an overload.

**A second question.** Hosts waited for 42% of the time, and two holders sent 19 GB each, where the model has 5 GB. Is the cause the leader's thread, or that agents evict what they should relay?
The model has no evictions, and 100 hosts are limited by their cores.
Once the evictions no longer saturate the leader, do stages relieve the two holders?

The first two columns are commit 48169c77 with seed 4103. The others have [the fix for evictions](evicting-agents.md), no LTO, seed 4207 and other machines. Each column is one run.
The faults come at 12 s: the leader, 2 of 120 holders and 3 hosts are killed, and the servers start again 10 s later.

| | Before | With faults | After the fix | Again | With faults |
|---|---|---|---|---|---|
| Limit (link; CPU 6.2 s) | 7.6 s | 7.6 s | 7.9 s | 7.9 s | 7.9 s |
| Makespan; over the limit | 53.3 s; 7.0 | 57.8 s; 7.6 | Over 55 s, on 3 hosts | **50.2 s; 6.4** | **63.8 s; 8.1** |
| Hosts with all tasks acknowledged: 50% / 90% / last, s | 3.5 / 3.9 / 3.9 | 3.1 / 3.4 / 3.5 | 3.5 / 4.0 / 4.1 | 3.9 / 4.2 / 4.4 | 3.5 / 4.0 / 4.4 |
| With a first byte for all tasks | 38.9 / 44.3 / 50.8 | 35.3 / 47.2 / 53.3 | 33.4 / 40.6 / over 55 | 29.8 / 33.3 / 48.0 | 28.8 / 39.8 / 58.6 |
| With all tasks complete | 45.9 / 49.2 / 53.3 | 45.5 / 49.3 / 57.8 | 42.8 / 44.8 / over 55 | 36.1 / 37.8 / 50.2 | 37.3 / 42.4 / 63.8 |
| One task: p50 / p99, s | 34.2 / 49.6 | 31.3 / 50.9 | 27.8 / 47.3 | 24.7 / 37.8 | 26.3 / 44.9 |
| One small read: p50 / p99, s | 0.27 / 2.4 | 0.19 / 2.7 | 0.17 / 2.8 | 0.17 / 3.1 | 0.15 / 2.8 |
| Hosts' cores up to the 90%: computing, kernel, disk, hypervisor | 10, 29, 0, 10% | 10, 25, 0, 9% | 11, 30, 0, 10% | 13, 29, 0, 10% | 12, 26, 0, 10% |
| Waiting for sources; for the acknowledgement; finished | 42; 2; 7% | 44; 2; 10% | 39; 3; 6% | 39; 4; 5% | 37; 3; 12% |
| The hypervisor's share of the last 3% of the hosts | 14% | 13% | 30% | 26% | 20% |
| The leader's busiest thread | 79% | Over 90% after the election | 77% | 77% | 80% |

**The faults cause no lasting overload.** In the second column, the median host's rate fell from 88 to 24 MB/s during the election, and was 82 MB/s three seconds later.
Half of the hosts were complete as early as without faults. With the rejected stages they were 10 s later, which is not traced. No checked output was wrong, no task failed, and no task
reported an unavailable range. A host's link carried 1.04 to 1.05 copies of its distinct bytes.

**The targets are missed:** 1.25 times the limit, and 1.5 with faults. After the fix, the last hosts were slower machines with the same work. Plain TCP reached 177 to 213 MB/s there, against 295.

With more than 256 machines, the tunnels can delay the first packet to a new peer by seconds. That is part of every figure here, and was not measured apart.

## What stands in the way

1. **The leader's thread, from about 300 hosts.** It is saturated for most of the job, with a flat profile, and hosts wait for 39% of the time. With the least effort, its searches find few relays.
2. **The holders of the hot region** therefore send 13 to 18 GB each, at the rate of their cores. The hot bytes are left for the end, which takes about 10 s.
3. **The hosts' cores.** With 100 hosts, the median host has under 6% idle time from 5 to 19 s. It uses 38 CPU seconds in all, and its agent 9 of them. The controls on the same machines explain 22:
   13.4 for plain TCP through the tunnel, 8.4 for plain writes to new pages, and 0.7 for cryptography. The limit counts only 1.6 for those writes, their cost on used pages.
   In one host's profile, allocating and zeroing pages takes a fifth of all samples, and hashing and copying by cep 5%. So these machines cannot come closer than about 2.4 times the limit.
4. **The slowest machine.** Its own cores must receive and write its outputs, so no schedule can move that work.
5. **The start.** 38,400 acknowledgements take 4 s, and the hosts reach their full rate only after 6 s.
