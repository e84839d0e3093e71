# A model of the main job at full size

## Problem

On 500 real machines, 9f269689 needed 102.6 s for 400 hosts of 320 tasks, where the limit is 9.0 s. The link model and `bench control` predicted a fraction
of that. Their agents had no windows and evicted nothing, and only links limited their machines. Changes of the leader could not be judged on one machine.

## Options

| Option | Result |
|---|---|
| Extend `bench control`, whose receivers are stand-ins | Not tried. It would repeat the worker's windows and reports, which were about to change |
| The link model with all 400 hosts | Faithful, but 9 to 15 CPU minutes. I had guessed one or two. The real worker costs 1 to 3 CPU seconds per host, with a flat profile of range sets, and the leader alone about 50 s |
| Fewer tasks per host, or dense selections | Not tried. The unions' thousands of runs are what loads the leader |
| A sample of the hosts with all their tasks, and slower holders and leader | **Chosen** as the default. 25 hosts take 50 CPU seconds. `--hosts` of the generator goes up to all 400 |

The result is [`bench site`](../bench/testbed/README.md#the-main-job-in-the-model). Its rates come from the real run: a machine sends 310 MB/s or receives 280 MB/s, and its tasks write 200 MB/s, which
gives a host 28 s of work. The 12 s until all tasks were acknowledged are an input, not a result. The only fitted value is the leader's slowdown.

## Comparison with the real run

One run each of `mixed`. The model ran the code of 6d895e40, and with all hosts it had the real run's workload.

| | Real | All hosts, slowdown 0.5 | 1.0 | 1.3 | 1.6 | 25 hosts, another seed |
|---|---|---|---|---|---|---|
| Makespan, s | 102.6 | 54.1 | 75.4 | 89.4 | 122.7 | 75.0 |
| The median host, s | 72.8 | 50.5 | 68.2 | 80.7 | 114.3 | 74.3 |
| Hosts wait for sources, up to the 90% | 39% | 22% | 40% | 48% | 63% | 47% |
| Sent by holders; by hosts, GB | 881; 127 | 815; 169 | 845; 141 | 853; 135 | 871; 125 | 590; 257 |
| The busiest holder over the median | 3.0 | 1.35 | 2.18 | 2.60 | 3.97 | 3.23 |
| The leader's thread from 15 to 50 s | 78 to 94% | 62 to 95% | 86 to 100% | 97 to 100% | 99 to 100% | 86 to 100% |
| The hot holders are saturated while all holders send at most 1.1 GB/s, for | 18 s | 5 s | 20 s | 30 s | 40 s | 5 s |

**The late hot region is a consequence of the saturated leader.** With a leader twice as fast, it shrinks to a few seconds. With a leader that costs nothing, 25 hosts need 50.6 s; with caches that never evict, 65.7 s.

What the model gets wrong:

- By default its machines all have one speed, so it lacks the real run's last 15 s. It has no small reads, no tunnels, no sessions of tasks, and no threads of the leader besides the planner's.
- CPU time on a loaded machine varies. One binary and seed gave 66.6, 75.0 and 77.8 s. Compare medians of hosts, and several runs.
- In a sample, a first copy costs its holder 16 times as long, and a smaller dataset gives hosts more to relay. The leader's work for the 97 holders does not shrink, so slowing it in
  proportion overcharged it: my first default of 0.5 fitted 25 hosts and was far too kind for 400. The factor is now the ratio of the hosts to the power of 0.75.

## What each change gained

`mixed` with 25 hosts and seeds 1 to 3, one run each. Each row includes the earlier ones. The startup and the hosts' work stay as above, so no host can end before 39 s.

| Commit | Change | The median host, s | Makespan, s | Waits, % | Busiest holder |
|---|---|---|---|---|---|
| 6d895e40 | | 63, 72, 61 | 78, 77, 61 | 40, 44, 36 | 2.8, 3.0, 2.4 |
| a6956a7b | Reports have the changes of a window | 57, 57, 52 | 57, 58, 55 | 32, 32, 25 | 2.2, 2.3, 2.0 |
| f2fd13fd | Downloads share their backlog room | 56, 60, 57 | 62, 66, 62 | 31, 35, 32 | 2.3, 2.5, 2.3 |
| 11d92cd8 | Fewer cache misses in the planner | 54, 54, 54 | 55, 55, 60 | 28, 28, 27 | 2.1, 2.1, 2.1 |
| 8a81ee63 | Bounded searches for lost cells, which these runs lack. The row shows the noise | 60, 57, 58 | 60, 65, 68 | 35, 32, 32 | 2.4, 2.4, 2.4 |
| 1be4a3d8 | Holders are measured and priced by their demand; 192 sources | 46, 45, 46 | 48, 50, 49 | 15, 13, 13 | 1.6, 1.5, 1.6 |
| 1ecd50c6 | Cheaper relays of hot cells | 50, 50, 50 | 52, 54, 53 | 21, 22, 21 | 1.5, 1.4, 1.5 |
| 34cbceb1 | Tasks finish in turn; fewer union stages | 49, 51, 50 | 53, 54, 53 | 20, 22, 21 | 1.4, 1.4, 1.5 |

An earlier set of runs gave a6956a7b less: medians of 65, 68 and 61 s against 66, 71 and 69. With 1ecd50c6, half of the holders idle for the first 10 s of a sample of 25 hosts, but not of 100.

With all hosts and a slowdown of 1.3, one run each:

| Commit | Makespan, s | The median host, s | Waits | Sent by holders; by hosts, GB | Busiest holder | The leader's CPU time, s |
|---|---|---|---|---|---|---|
| 6d895e40 | 89.4 | 80.7 | 48% | 853; 135 | 2.60 | 46.8 |
| 8a81ee63 | 58.1 | 54.2 | 27% | 829; 151 | 1.55 | 28.0 |
| 1ecd50c6 | 45.8 | 43.3 | 8% | 693; 292 | 1.17 | 24.4 |
| The same; at 20 s the leader, 4 hosts and 2 holders are killed | 49.9, or 1.09 times | 44.1 | 10% | 705; 268 | 1.21 | 24.9 |
| 34cbceb1 | 45.3 | 43.9 | 9% | 727; 266 | 1.20 | 24.8 |
| The same with `--startup 1s --write-rate 1GB` | 29.0 | 28.6 | 43% | 652; 326 | 1.11 | 21.2 |
| Also with those faults at 6 s | 31.6, or 1.09 times | 30.1 | 48% | 703; 267 | 1.13 | 21.7 |

On real machines, 2d125911 then gave the median host 46.6 s, but the hosts waited for 26%. [Slow machines](overdue-pulls.md) explain some of that.

## Other workloads and caches

100 hosts, a slowdown of 1.3, one run each. Each cell has the makespan, the waits, and the busiest holder over the median.

| Workload | 6d895e40 | 34cbceb1 |
|---|---|---|
| `mixed` | 78.9 s; 49%; 2.97 | 46.0 s; 11%; 1.33 |
| With caches of 256 MB | Not run | 47.6 s; 16%; 1.18 |
| With a hot region of 1.5 GB | 101.2 s; 58%; 4.51 | 47.6 s; 9%; 1.42 |
| With 20 jobs, 4 on each host | 134.3 s; 70%; 4.88 | 50.0 s; 22%; 1.50 |
| `hotspot`, where the median holder only stages | 35.8 s; 9%; 5.09 | 33.0 s; 2%; 3.26 |
| `basins` with 25 hosts and a slowdown of 1, and 1ecd50c6 as the new commit | 92.6 s; 55%; 2.40 | 62.7 s; 33%; 1.37 |

`basins` with 100 hosts was stopped after 7 CPU minutes. With 25 hosts, 1ecd50c6 needs 57.6, 54.8 and 52.5 s with caches of 256 MB, 1 GB and 4 GB.

## Faults

With a leader that is not charged, an election and the death of a host cost less than the spread of the seeds. **The death of 2% of the holders tripled the leader's CPU time.** Cells without a holder stay open until their tasks report them.
Each search examined all relays of each such region, and subtracted the selections of the exhausted ones anew for each relay. Those regions also used up the search, which then missed the other cells.

25 hosts with `--startup 1s --write-rate 1GB`, two holders killed at 10 s, one run each:

| | CPU time of a leader that is not charged, s | Makespan with a charged one, s |
|---|---|---|
| No fault | 7.5 | 43.9 |
| Before | 25.7 | 53.9 |
| A search gives up on lost cells after two failures | 17.1 | 48.1 |
| Also, the remainder is computed once for all relays | 12.2 | 46.9 |

`failover`, `holder-kills` and `all-kills` in the link model changed by -3.7 to +1.1%, with four seeds each. The test is `relays_without_the_lost_bytes_do_not_hide_the_other_cells`.
The model overstates this case, since real tasks with lost bytes leave their agent 6 s after it has noticed the loss, and here after 20 s. A run that loses bytes cannot end before their report, whatever the planner does.

## What stands in the way

1. **The start and the hosts' own work.** With all hosts, their cores are busy for 97 to 100% of the time from 20 to 40 s. 12 s of startup and 29 s of work are 41 of the 45 s.
2. **The holders' cores, and the leader.** With fast hosts, the median holder sends at its limit from 4 to 24 s, and the leader's thread is saturated. The holders send 652 GB of a dataset of
   41 GB, which takes 22 s. Twice the limit needs about half of those bytes. Relaying falls from 23 to 7 GB/s after 12 s, probably since the hot bytes are then complete.
3. **Strided selections are rarely relayed.** In `basins`, holders send 82% of the bytes. There, `Worker::take_window` also had 31% of the samples in a profile of 8 s of the model.
