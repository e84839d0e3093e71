# Planning for hosts that unite 128 tasks

## Problem

With one receiver per host, [100 real hosts](time-breakdown.md) kept the planner's thread at 86%, and waited for sources. Searches shrank only with the
number of requests, so 100 unions of 1,500 regions each got the full effort. `bench control` had hidden that: its agents merged only overlapping tasks.
It now has one receiver per host and job. `--short` is the job of `bench/fleet`, with the same 550 assignments per host as the link model, in a fifth of its time.

In the profile, 42% sampled selections, 14% evaluated candidates, 15% collected them, and 10% extended routes. No single fix could gain 10 times.

Figures are single runs. Unless a machine is called idle, its load average was 40 to 230 on 32 cores, and builds had no LTO.

## Changes

`bench control --agents --model --short --hosts 100 --holders 40`, whose busiest link needs 11.3 s:

| | Leader's CPU s | Assignments | Last completion, s | Mean upload of a host, s |
|---|---|---|---|---|
| Before, saturated | 11.6 | 55,000 | 12.1 | 5.1 |
| Density per cell, extension over all common regions, and a cursor for lookups (not measured apart) | 8.2 | 35,000 | 11.4 | 4.7 |
| And searches divided by 4 | 4.1 | 27,000 | 11.4 | 3.7 |
| And by 16 | 2.8 | 22,500 | 11.5 | 2.9 |

**Small searches cost little quality.** On 20 workloads of the link model, the geometric mean over the class bound was 1.146 before, 1.143 with the
first three changes, and 1.156 with searches divided by 16, for 95, 63 and 23 CPU seconds. Single workloads moved by up to 0.08 with the first, and by up to 0.2 with the second, in both directions.
So the divisor follows the thread's measured utilization, with an aim of 50%. An idle leader plans as before. The price is fewer relayed bytes, which matters where a holder limits the job.

| Further change | Effect |
|---|---|
| The connections' threads store the tasks' download counters | With 128,000 tasks, they took about 20% of the leader's thread |
| Rounds grow only while receivers have fewer than 8 assignments | 600 hosts: 16.0 to 14.7 s. Never growing gave 14.9 s |
| A divisor of up to 48 in place of 16 | 600 hosts: 14.7 to 14.0 s. The limit is 32 |
| A busy leader makes offers only to idle receivers, and looks for second sources later and less often | Second sources were 39% of the assignments of 1,000 hosts, and are below 1% |
| A small request overtakes reports, indexing and searches; steps yield to the inbox after 50 ms | Median until its assignment: 0.02 s with real schedulers. There is no earlier figure |
| The first indexing step has 128 regions while many requests wait | Not measured by itself |
| A snapshot changes only the entries that differ | Not measured. On real hosts, indexing unions again led the profile of a thread at 90 to 99% |

## The target's size

1,000 hosts with agents, and real schedulers with LTO. Before these changes the model of this workload was saturated, and had completed 4% of its receivers after 195 s.

| | Target | Measured |
|---|---|---|
| Completion | | 148 s; the busiest link needs 142 s |
| Leader's thread | 60% | 38 to 62% from 10 to 100 s, and **70 to 91%** in the last 40 s. That machine's host was busy. On a steady one, whose generator lagged, 30 to 53% |
| Acknowledgements | 10 s | **12 to 13 s** before the last change to the inbox, and 2.8 s in the model after it |
| First assignment, p99 | 2 s | **5 to 7 s** before that change; 1.6 s in the model |
| New sources | 0.3 s | 0.15 s |
| A new leader has given each receiver an assignment, p50; p99 | 2 s | **2.2; 4.0 s**; 1.5; 3.3 s in the model |
| A small request has its assignment, p50; p99 | 1 s at p99 | 0.02; **4.9 s**; 0.00; 1.1 s in the model. The runs include the start of all jobs |

Without agents, the thread is still saturated, and the first assignment takes 25 s at p99 in the model.

**After an election, nothing that the leader forgets keeps throughput low.** With 100 hosts, a kill at 4 s and an election of 1 s cost 0.8 s. The
rates are back within a second. On real hosts, faults also cost almost nothing once the thread had spare time.

**Memory.** `bench requests --mode session` ran 2.4 million requests in 20 minutes. The leader had 272 MB after 5 minutes, 286 MB after 12, and 314 MB in
each of the last three. It rose in two steps, and one follower also rose from 119 to 144 MB. No versions were removed. A slow leak is not ruled out.

## What stands in the way

- **A job of 10 s on 1,000 hosts takes 21 s,** with the thread saturated (idle machine, model). It has 450 assignments per host at 44 µs each. A holder or a relay has only
  about 10 MB of one host's bytes, so assignments with one source cannot be much fewer. 60% would need about 15 µs each.
- The profile is flat. Searches are about half of it, so searching on 4 cores would gain about 1.6 times. That was not built. It needs a `Sync` state:
  the sampler, the gates' queues and the lazy lists of regions have interior mutability.
- **The benchmark's agents have no windows, evict nothing and replace no group.** Real ones do. Each of their reports repeats the whole window, and a replaced group is indexed anew.
- **With the least effort, hosts relay little:** a tenth of their bytes with 1,000 hosts. Scanning more dense relays, which need no sample, was not tried.

## Wrong guesses

- Lengthening rounds under load made it worse. Fragments do not grow with the round, so the leader filled windows of 7 s from holders before any relay had bytes.
- A utilization above 80% as a further sign of overload took the rounds of 128,000 tasks without agents to 18 s. So did a limit of the steps to three times the duration of their batch.
- Half of each batch was too little for the attachments of delegated tasks: 100 real hosts waited 4.7 s for acknowledgements, in place of 1.1 s.
- A short first indexing step on an idle leader split the first assignments.
- One thread of the generator could not wake 100,000 sessions per second, which looked like a leader that answers in 1.5 s. The benchmark now prints the generator's longest step.
