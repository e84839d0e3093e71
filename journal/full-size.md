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
