# The main job with 128,000 real tasks

The first part is the measurement of commit 9f269689 from which the work began. [The result](#the-result) follows it.

**The question for many machines.** At the target's number of tasks, does the main job only slow down, or does it break a promise? Are lost
bytes still reported within 30 s, and is nothing else reported, when the leader fails with their holders at the peak? Where does the time go?

The largest real run had 38,400 tasks and lost no bytes. One machine has process IDs for about 8,000 tasks, and the simulated 128,000 have neither
agents nor a failure detector.

## Method

Commit 9f269689 with default settings, workload `mixed`, seed 52801, with `bench/fleet`.
**This is the target's number of tasks, but not its hardware.** 1,000 machines were refused, and 500 were the most that could be had. So 400 hosts of 2 cores ran an agent and
320 tasks of about 11 MB each, beside 97 holders of 2 cores and 3 schedulers of 8. An agent's cache had 1 GB, for 2.4 GB of distinct bytes. A process can have 20,000 descriptors.
Traffic goes through tunnels on those cores, which can delay a first packet by seconds, and the machines' speeds differ by up to a factor of 2.

**The limit is 9.0 s:** the largest host's distinct bytes, at the median host's rate of plain TCP between all machines at once. Its plain writes need 2.0 s. The CPU time of TCP,
cryptography and writes needs 7.3 s, or 11.6 s if the writes go to unused pages, as cep's do. None of these counts the start of 320 processes.

Each column is **one run**, on the same machines, with empty caches. Every complete output was compared with its source, and all were correct.

| | No fault | At 25 s the leader, 4 hosts and, for good, 2 holders are killed | At 15 s 40 agents are killed; from 50 to 70 s all schedulers pause |
|---|---|---|---|
| Makespan; over the limit | **102.6 s; 11.4** | 102.9 s; 11.4, without the killed hosts | **155.3 s; 17.3** |
| Hosts with all tasks acknowledged: 50% / 90% / last, s | 12.0 / 12.3 / 12.5 | 8.4 / 8.8 / 9.0 | 9.6 / 9.9 / 13.4 |
| With a first byte for all tasks | 65.5 / 79.9 / 89.6 | 69.3 / 84.1 / 99.9 | 124 / 141 / 148 |
| With all tasks ended | 72.8 / 81.1 / 102.6; the long tail is 21.5 s | 75.2 / 87.3 / 102.9 | 150 / 151 / 155 |
| One task: p50 / p99, s | 52 / 84 | 57 / 93 | 68 / 150 |
| One read of 64 KiB: p50 / p99, s | 0.27 / 10.2 | 0.23 / 7.1 | 0.37 / over 30 |
| Such reads that did not return their bytes in 30 s | 14 of 10,460 | 20 of 11,360, with those of lost bytes | 379 of 11,787 |
| Hosts' cores up to the 90%: computing; kernel, with sending; disk; hypervisor | 12; 26; 1; 7% | Not computed | 10; 18; 1; 5% |
| Waiting for the acknowledgement; for sources; finished | 5; **39**; 10% | | 3; **60**; 5% |
| Holders' cores idle | 60% | | 70% |
| The leader's planner thread, from 10 to 50 s | 78 to 94% | 90 to 97%, apart from the election | 77 to 93% |
| Sent by holders; by hosts, GB | 881; 127 | 880; 123 | 899; 218 |
| By the two holders of the hot region; by the median holder, GB | 23 and 26; 8.6 | 29 and 32; 8.4 | 17 and 18; 8.9 |
| Tasks that pulled without their agent | 162 | 956 | **58,916,** of which 46,395 had a healthy one |
| Tasks that reported healthy bytes; of those, as confirmed | 0 | 0 | **22,355;** 0 |
| Tasks without a byte or an event for over 30 s | 0 | 0 | 189 |
| Tasks that reported lost bytes; the last report after the loss | | 512; 21.3 s. 222 ended with status 3, and 290 got those bytes elsewhere | |

The record of the small reads does not tell a timeout from an error or from wrong bytes.

## Where the time goes without a fault

The hosts mostly wait, so their coordination must change.

| Seconds | What happens | Evidence |
|---|---|---|
| 0 to 12 | Almost no byte flows until all requests are acknowledged | The median host receives nothing for 10 s, and is 52 to 75% idle |
| 12 to 55 | The planner's thread is saturated, so it searches little, and hosts hardly relay | Hosts are 28 to 55% idle. The holders send 87% of the bytes, and peak at 26 GB/s |
| 55 to 70 | The hot region is left for the end, and is partly relayed | The median host falls from 20 to 6 MB/s |
| 70 to 88 | **Two holders send at the rate of their cores while 495 machines idle,** which is the brief's hotspot | They send 265 to 366 MB/s each, and the median holder 3 to 7. Hosts are 92 to 98% idle |
| 88 to 103 | A few slow machines end last | The last 3% had the same bytes. The hypervisor took 29 s of their cores, against 14, and plain TCP reached 258 MB/s there, against 291 |

- A profile of the leader from 25 to 40 s has 37% of its samples in the planner's thread, and **45% of those are in five functions of the demand index and its range sets:** `Members::update`, `RangeSet::iter_within`,
  `set_window`, `RangeSet::subtract` and `CellCounts::replace`. The connections' threads have 50%, led by `malloc` and `RangeSet::decode`. [The journal](planner-effort.md) says
  that each report of an agent repeats its whole window, and that the local benchmark's agents have no windows and evict nothing.
- A host uses 63 CPU seconds, with the measuring scripts; its agent has 12 of them. The controls explain 23. So these hosts need 32 s even if they never wait.
- The median task goes 29 s without a byte, and some 90 s, since an agent pulls its tasks' union in no order of tasks.

## The answer

No output was wrong, no process crashed, and a real loss was reported in time. But **a pause of the schedulers breaks promises at this size.** Tasks leave their healthy agents,
report healthy holders, and use up the schedulers' connections, so that `cep status` showed no leader from 50 to 140 s. Most of that was then reproduced on one machine; the silent tasks were not.

## The result

**The questions for many machines.** [The model](full-size-model.md) has no tunnels, no start of 128,000 processes and no leader's connections. Do its gains appear on real machines, and what limits the job then?
The planner's thread, the acknowledgements and the hot holders were limits only from about 300 hosts, and the tunnels change at 256 machines, so no smaller cluster answers that.

Commit c4b6e40b alternated with 9f269689 on one set of 500 such machines, with default settings and the new seeds 62001 to 62003. Each run had a fresh cluster
([the command](../bench/fleet/README.md#where-the-time-goes)). Every complete output was compared with its source, and all were correct. The limit was 9.4 to 9.6 s.
During the first run of the new commit, six machines had tunnels that did not reach some peers. The other runs were not checked for that. A cell has the three seeds in order.

| | 9f269689 | c4b6e40b | Required | Aim |
|---|---|---|---|---|
| Makespan, s | Over 140; 111.0; 86.4 | 83.9; 66.6; 66.8 | Half of the old: **missed**, with under 0.60; 0.60; 0.77 | |
| Over the limit | Over 14.7; 11.8; 9.0 | 8.8; 7.1; 7.0 | | 2: missed |
| The median host, s | Over 140; 73.2; 64.5 | 31.9; 31.5; 30.6 | | |
| Over the limit | Over 14.7; 7.8; 6.7 | 3.3; 3.4; 3.2 | 4: met | 2: missed |
| Hosts wait, up to the 90% | 65; 52; 49% | 14; 17; 14% | 15%: **missed in one run** | 5%: missed |
| The busiest holder over the median one | 4.85; 3.02; 3.01 | 1.45; 1.49; 1.42 | 1.5: met | 1.1: missed |
| A small read, p99, s | 6.7; 8.2; 7.7 | 1.35; 1.31; 1.35 | 2: met | 1: missed |
| Small reads that timed out | 55; 20; 8 | None of 16,716 | None: met | |
| A small read, p50, s | 0.20; 0.23; 0.17 | 0.26; 0.27; 0.25 | | |
| One task: p50, s | 57; 52; 41 | 26; 25; 25 | | |
| One task: p99, s | 132; 86; 79 | 52; 46; 46 | | |
| Sent by holders, GB | 923; 914; 906 | 662; 650; 632 | | |
| Sent by hosts, GB | 94; 97; 107 | 347; 362; 382 | | |
| CPU s of the median host | 66; 49; 46 | 46; 44; 43 | | |
| Peak memory of an agent, GB | 1.2 | 1.6 to 1.7 | | |
| Tasks with an unconfirmed report of healthy bytes | 896; 484; 0 | **254; 33;** 0 | | |
| Tasks that pulled without their agent | 1,730; 1,051; 476 | 309; 60; 0 | | |
| Tasks without a byte or an event for over 30 s | 3; 0; 0 | 0 | | |

In its first run, the old commit left 816 tasks on 257 hosts unfinished at the timeout of 140 s. No task made a confirmed report of healthy bytes. Of the new commit's 254 reports in the first run, 247 came from three of the six machines
with faulty tunnels, where they may be true. The 33 of the second run, on five hosts, are not explained.

**With faults** (one run, seed 62001), the leader, 4 hosts and, for good, 2 holders were killed at 12 s. The makespan was 70.1 s, which is 0.84 of that seed's without faults, and 1.05 of the other seeds'. So it meets the required 1.2,
but only because slow machines decide every makespan: the median host took 40.7 s, or **1.28 times** as long, and waited for 31%. All reports of lost bytes came within 21 s, and 181 tasks ended with status 3. No healthy byte was reported. Small reads took 2.1 s at p99.

### Where the time goes now (seed 62002)

| Hosts with all tasks | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Acknowledged, s | 3.5 | 4.2 | 4.3 | 4.5 |
| With a first byte, s | 18.0 | 19.5 | 20.5 | 21.6 |
| Ended, s | 31.5 | 38.9 | 55.3 | 66.6; the long tail is 27.7 s |

Up to the 90%, the hosts' cores were computing for 18%, in the kernel for 41%, on disk for 1% and taken by the hypervisor for 8%. They waited for the acknowledgement for 2% and for sources for 15%, and had finished for 15%.
The holders' cores were idle for 47%. The planner's thread was busy for 74%.

| From, s | The median host receives, MB/s | Hosts idle | The median holder sends, MB/s | The planner's thread |
|---|---|---|---|---|
| 0 | 28 | 39% | 114 | 63% |
| 4 | 103 | 21% | 307 | 84% |
| 8 | 95 | 17% | 248 | 90% |
| 12 | 105 | 8% | 291 | 78% |
| 16 | 100 | 6% | 282 | 86% |
| 20 | 84 | 20% | 251 | 75% |
| 24 | 80 | 23% | 189 | 67% |
| 28 | 14 | 52% | 62 | 79% |

### What stands in the way

1. **The slowest machines decide the makespan.** In the second and third run, the hypervisor took half of the cores of the last two hosts, which were idle for 5%. The next hosts were idle for about 10%.
   A host's own cores must receive and write its outputs, so no schedule can move that work. In the first run, hosts that waited were also among the last.
2. **The hosts' cores.** The median host uses 44 CPU seconds, so it needs 22 s, or 2.3 times the limit, even if it never waits. [A quarter of that](host-cpu.md#with-320-tasks-on-real-hosts) is the first use of pages, which the limit leaves out.
   Relaying four times as many bytes has used up most of what the cheaper writes saved.
3. **The holders' cores.** They send 650 GB at about 28 GB/s, which takes 23 s. To be faster, hosts must relay more, which costs their cores too.
4. **The planner's thread** is at 75 to 90%, with reduced searches. [Searches on several threads](parallel-searches.md) exist, and were not run on these machines.
5. **Tasks do not finish in turn.** [That attempt](task-order.md) was removed. Many tasks get their first 4 KiB only after 15 s, which explains the row of first bytes.

### The run in between, and wrong guesses

Commit 2d125911 ran twice on other machines, with the window of tasks and an earlier form of the holders' prices. The median host took 46.6 s without faults, and 39.1 s with them. Neither run had ended at 100 s, because of one or two hosts.
It showed three things that the model lacked: 2,891 tasks [were silent](bugs/agent-tasks-silent-while-waiting.md) for over 30 s, four holders [nearly idled](hot-holders.md) for 24 s, and the median host had its first byte only after 5 s.
The changes since then were not measured apart on real machines, and the machines differed, so the step from 46.6 to 31.5 s has no single known cause.

- The model predicted the median host well (33 s), and the makespan badly (35 s), since all its hosts are equal.
- We expected a window of tasks to help. The model agreed, and a tester then showed that it multiplies the copies of a hot region.
- We expected "the hottest bytes first" and larger caches to relieve the hot holders. Neither helped in the model; the holders' estimated rates and the price of new connections did.
