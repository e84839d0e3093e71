# 6,400 processes on one machine

The problem: show the schedule and the failover at 400 holders and 6,000 workers with real processes, on 32 cores. The figures of the completed runs are in [earlier measurements](earlier-measurements.md). Unless a section says otherwise, all runs have seed 41 and were made once.

## Choosing the slowdown

| `hotspot` | Ratio | Mean CPU | Commit |
|---|---|---|---|
| Slowdown 2 (seed 21) | 2.51 | 86% | d28f1c3 |
| Slowdown 6 | 1.54 | 78% | d6fd9cc |

`mixed` went from 2.58 at slowdown 2 (b809df2, seed 21) to 1.64 at 6. The commits differ too, so the slowdown's own share is unknown. We expected a slowdown of 6 to leave the cores mostly idle. It does not: the workers of `hotspot` used 3,510 CPU seconds in 185 s, against 2,330 in 100 s for the same bytes, so much of the cost grows with time and not with bytes.

A large slowdown distorts the test. At 33 kB/s one frame of 9,000 bytes takes 0.27 s, and the shortest queue of 8 frames 2.2 s, while cep's timers stay as they are. The restart delay of the kill workloads becomes 60 s, which exceeds the 30 s after which a range is reported unavailable, and the testbed counts a worker that exits for that reason as failed.

## Two collapses

| | `hotspot`, 6285e73 | `leader-kill`, 248e45b | `all-kills`, 248e45b |
|---|---|---|---|
| CPU seconds withheld by the hypervisor | 1,345 | 1,674 | 60 |
| Almost no progress | 60 to 120 s, then very little | 50 to 160 s | only during the kills |
| Starts of a leader after the first | not recorded; all three schedulers used CPU | at least 7, six of them in 37 s | 1 |
| Mean CPU | 29% | 84% | 49% |
| CPU seconds of workers, holders | 1,140, 190 | 4,693, 1,036 | 2,630, 519 |
| Most threads (the limit is 32,768) | 22,932 | 31,665 | 25,908 |
| Workers that exited with `unreachable` | 5,842 | 2,283 | 86 |
| Completed | 158 | 708 | 5,913 |

No holder was killed in the first two, so those reports were false. In `leader-kill` the workers and holders used about twice the CPU of `mixed` for 57% of its payload. In `hotspot` the cores were mostly idle, and the two hot holders sent 32 MB in 250 s, 78% of what their links can carry.

A hypothesis, not tested: when the leader is silent, all workers pull directly from the holders. The handshakes saturate the cores or the hot holders' links, heartbeats and probes time out, and the retries sustain the overload. The withheld CPU may be the trigger; `all-kills` includes the same leader kill, and recovered. The 86 reports there are plausible, because 40 holders were down for 60 s, but were not checked against the placement.

## Stalls without faults

Each worker's longest time without a new byte, after its first:

| Workload | Slowdown | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|---|
| `hotspot` | 6 | 5.7 s | 9.1 s | 12.5 s | 18.1 s |
| `mixed` | 6 | 6.4 s | 22.9 s | 23.7 s | 27.2 s |
| `basins` | 5 | 18.1 s | 23.5 s | 26.2 s | 50.2 s |
| `staggered` | 3 | 3.0 s | 9.5 s | 20.4 s | 24.4 s |
| `disjoint` | 2 | 9.1 s | 13.1 s | 15.6 s | 16.8 s |
| `weak-uplink` | 2 | 4.1 s | 9.7 s | 14.4 s | 20.5 s |

The values cluster at 22 to 24 s whatever the slowdown, which matches `STARVATION_THRESHOLD` (22 s). So a tenth of the workers of `mixed` and `basins` probably get nothing from the leader's plan for that long, and then pull directly. A limit of 2 s on stalls after a kill cannot be judged while requests wait this long for their turn without one.

## The testbed's own limits

- It kills processes one after another and waits for each. The 641 kills of `all-kills` took 7.2 s, during which it took no progress samples. The median stall of 8.0 s in that run is therefore an artefact; only the tail is meaningful.
- The link counters cannot separate a hot holder's payload from its handshakes and retransmissions. The 5.3 copies of `hotspot` are an upper bound on the payload. They were 2.45 in the run of 100 s at slowdown 2.

## Two more runs, on commit 3e11f37

On another machine `leader-kill` completed at 1.83 times the bound. `mixed` with `--delay-ms 5` collapsed
without any fault: 4,139 workers failed, and those whose logs were read had received about 100 kB of the
hot region. The first guess was `STARVATION_THRESHOLD`. The logs contradict it: most reports came 25 to
30 s after the start, from workers that had received a byte in the last 20 s. The schedulers could not
connect to each other within 2 s and changed leaders, so the testbed's delay processes were probably
overloaded. The first two collapses also had several leaders or signs of them. The next trials are an
election timeout that grows after repeated elections, and first probes paced by the number of workers.

## What ended most collapses

These runs have other seeds, and each was made once.

| Step | Run | Before | After |
|---|---|---|---|
| Delayed probes of crowded holders, and election timeouts that follow the heartbeat gaps | `leader-kill`, slowdown 2 | 1,637 false exits | 462 |
| 16 in place of 64 reading threads per node | The same | The nodes had 19,000 threads, and 1,530 workers could not start one | All complete, at 2.44 |
| Delayed direct pulls from crowded holders, keep-alive assignments, real-time delay processes | `mixed` with delay, slowdown 5 and then 7 | 2,057 incomplete | 1.34, with the next step too |
| A higher priority for the schedulers, and corrected rate estimates | `hotspot`, slowdown 5 and then 6 | 1.82; the hot holders sent 6.4 copies | 1.19; 1.8 copies |
| A status evaluates only relays that add a lost cell | Both hot holders killed for 45 s, on 27 machines | 1,920 late answers | 1 |

The last was first blamed on repeated probes at the holders' return. Removing those alone made the run collapse. The
leader's thread was saturated: each status of each of 2,001 workers evaluated every relay of the hot region.
`unavailability.md` and `raft-replica.md` have the other steps.

A slowdown used to extend faults too. The outages in the later runs are therefore shorter, 10 s in place of 60 s.
Sampling progress between the testbed's kills, to measure stalls during 600 restarts, delayed the kills by up to 82 s
and spoiled two runs. It was removed.

## The collapse on saturated cores, which remains

`basins` still collapsed at slowdown 6, and once at slowdown 4. The runnable threads jump from about 500 to 5,000, the
leader gets half a core, statuses stop, and each worker probes and pulls from its dozens of holders. All those handshakes
run on the same 32 cores.

We tried to slow a worker's clock to an eighth while its own timers are late (60 ms, then 100 ms on average), for
evidence and stall timeouts alike. All runs are `basins`, built without LTO, and each was made once.

| Run | Without the rule | With it |
|---|---|---|
| Slowdown 4, seed 71 | Collapsed after 20 s | No report in two runs; one had completed at 2.29 and the other was stopped at 200 s |
| Slowdown 5, seed 72, 64 busy loops at nice -20 for 10 s | No report | 2 temporary reports |
| Slowdown 4, seed 73 | No report in 70 s | Not run |
| The same with all schedulers paused for 14 s | Not run | Collapsed: 5,999 workers reported, 552 exited |

The first row looked like a fix, and was probably chance. The rule only delays a worker's entry into recovery, and all
have entered before the host is overloaded. It also made real reports up to 8 times late, so it was removed. Not tried:
cancelling probes and direct pulls while the timers are late.

## The cost model and the new failure detector

Seed 811 on an idle 32-core virtual machine, one run each. The cores were 97 to 100% busy for most of each run, and the
leader's thread ran for 12 to 38% of the time in the runs at slowdown 3. No run ended within its time limit, so none has a ratio.

| Workload, slowdown | Commit | Bound | p50, p99 of the completions | Incomplete at the limit | CPU seconds of workers, holders |
|---|---|---|---|---|---|
| `hotspot`, 3 | bea72cc | 60.0 s | 103, 110 s | 903 at 110 s | 2,596, 419 |
| `mixed`, 3 | bea72cc | 72.6 s | 95, 118 s | 1 at 130 s | 2,410, 485 |
| `mixed`, 3 | 76973b8 | 72.6 s | 91, 100 s | 4 at 135 s | 2,137, 452 |
| `basins-scheduler-pause`, 4 | bea72cc | 86.9 s | 221, 230 s | 1,979 at 230 s | 4,366, 1,505 |

The targets of 1.25 and 1.35 are out of reach on these cores: `hotspot` would need all processes to fit in 2,400 CPU seconds, and
they took 3,180. With 420 workers and 28 holders at the same rates, and spare cores, `hotspot` took 1.19. `mixed` took 1.27, and 1.17 on
76973b8 in a concurrent run. A worker's transfer thread woke about 28 times per second for about 135 microseconds each; its profile has no function above 3%.

The private memory of 200 workers of `mixed` has grown. At 50 s its median was 2,160 kB against 1,648 on 76973b8, and its maximum
4,128 against 2,968. Among 420 workers the mean was 2,093 against 1,866 kB, with 52 against 44 descriptors, so
the further connections may be the cause.

### A crash at the thread limit

During the pause the machine had up to 4,200 runnable threads, and 31,980 in all. In a second run, which was stopped at 95 s, 880 workers
exited with a panic of tokio: it could not start the thread for a sync. That thread exited after 700 ms without work, *in order to* stay
below the limit, and so every stalled worker needed a new one at the worst time. `prlimit --nproc=1` on one worker, and a holder paused
for 2 s, reproduce it.

A worker now has exactly one thread for the disk, which never exits. A permanent pool without that cap was not tried: a task that starts
just after another can add a second thread, and 6,000 workers with four threads and the nodes' 8,700 would reach the limit. Name lookups used the same pool, and
now have threads of their own, so that a slow resolver delays no sync.

With that change the reproduction completes. In one further run at full size, 5,517 outputs existed at 230 s, against 4,021 before, and 2,891 of
them had appeared in the last 10 s. The run was then ended by the time limit of its machine, so neither its completion nor its outputs were checked. It still reached
32,686 threads during the pause, from 24,061. Which processes start those was not recorded. A node's blocking pool can also be empty, and would then panic in the same way.

In the first two runs 410 and 316 workers also reported ranges as `unreachable`, although no holder was down. In the second run none exited for that reason.
The same workload with 420 workers on 2 cores had no report.

### Three complete runs

`basins-scheduler-pause` with `--slowdown 4` on commit 8ba0948, seeds 861 to 863, on an idle 32-core virtual machine: all three runs completed, each with
6,000 correct outputs. They took 237, 281 and 278 s, which is 2.72, 3.22 and 3.24 times the bound. The cores were 85 to 90% busy.
