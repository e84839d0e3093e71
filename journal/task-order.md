# The order of an agent's tasks

**The window that this entry describes was [removed](#why-the-window-was-removed),** and is `experiments/task-window.patch`. The limit of a backlog and the bound on a task's silence remain.

## Problem

With 320 tasks on each of 400 hosts, the median task had no byte for 29 s, and nearly all ended together. A receiver pulled the union of its tasks in
the planner's order, which is random. A waiting task costs about 0.7 ms of CPU time per second.

Figures are single runs of `cargo xtask bench site` with 25 hosts and `--startup 2s`, unless they name real processes. Its leader is charged its
real CPU time, so equal runs differ by up to 2 s. *Dense* is the default dataset of that sample, and *sparse* has `--fields 1960`. The planner changed
between the tables, so only the figures of one table compare.

## The backlog of a task

A task's share of the cache was 1 MB. Each few pulls filled it, which deferred all its cells and soon reopened them, and its batches had at most 512 KiB.
A download may now have a quarter of what the others leave, like a port of a switch with dynamic thresholds. By itself that changed nothing in the model
(48.5 s with and without it, on a workload without the hot region; 49.7 and 54.4 s with that region, whose tail was erratic). A window needs it, since a task's bytes then arrive together.

## Options

**A window for each holder, in the order of offsets, failed.** It was to keep all holders busy and align the hosts for relaying. But with 97 holders,
one task for each opens half of all tasks, and a task ends with its slowest holder. On a workload without the hot region:

| Share of each holder's cells that is open | Makespan, s | Median task, s | Assignments | Sent by holders, GB |
|---|---|---|---|---|
| All | 48.5 | 28.9 | 25,600 | 566 |
| A quarter, refilled as cells complete | 50.8 | 32.3 | 31,200 | 543 |
| A quarter, from the first incomplete task | 51.7 | 33.1 | 34,100 | 515 |
| The same, in a random order of tasks | 51.6 | 35.5 | 35,800 | 515 |
| A tenth, from the first incomplete task | 50.9 | 31.7 | 46,500 | 438 |

The order of offsets did not add relaying, which was my wrong guess. And a window that is refilled by volume finishes no task early, since the planner may leave any open cell for last.

**One window over the tasks, from the first incomplete one,** orders them. At first the tasks with shared bytes were its first. All hosts then waited for the hot holders, and the assignments
rose from 24,000 to 65,000. They now never wait, and do not hold up the window. Each cell has the makespan and the median task, in seconds:

| While sources limit the rate | Dense | Sparse | One host, whose consecutive tasks share one of 16 slow holders |
|---|---|---|---|
| No window | 42.9; 35.1 | 50.2; 41.4 | 36.9; 18.9 |
| The window doubles each second (measured apart, against 43.4 and 50.2) | 43.1; 34.3 | 47.4; 38.8 | Not measured |
| Nothing changes | 38.3; 28.4 | 42.4; 25.3 | **46.6**; 22.5 |
| Each holder also has 3% of its cells open | 37.9; 28.4 | 42.5; 27.5 | Not measured |
| Each holder also has an eighth open. **The patch** | 40.8; 30.3 | 40.6; 30.0 | 33.2; 14.4 |

The makespan probably falls because the hot cells are a larger part of what the planner can choose, and so come earlier. The window that doubles ran on 500 real machines, where it
hardly ordered the tasks: 242 of 320 were still running at 26 s. The minimum of 8 tasks was added after these runs.

## Costs

That window against none, with a free leader:

| Workload | Makespan, s | Median task, s |
|---|---|---|
| `basins`, 16 hosts | 58.5 → 58.6 | 53.5 → 50.4 |
| `mixed --scale hosts`, at 16 MB/s | 26.8 → 27.4 | 23.5 → 15.5 |
| Sparse, with holders 4 times as fast, so that the hosts are the limit | 30.9 → **32.2** | 25.5 → 21.9 |
| A hot region of 1.5 GB and caches of 300 MB, 16 hosts | 96.6 → **102.9** | 47.6 → 42.7 |

The planner makes about 50% more assignments.

**Real processes,** one host of 320 tasks on 2 cores with `--download-limit 100MB`, on a machine whose load varied too much to compare makespans. Three alternating pairs with new seeds:

| | Makespan, s | Median task, s | Context switches of the tasks | CPU s of the agent |
|---|---|---|---|---|
| No window | 34.9, 23.1, 33.4 | 32.3, 21.3, 31.2 | 107,000, 78,000, 108,000 | 11.4, 10.2, 10.6 |
| Window | 31.4, 25.6, 36.1 | 23.7, 18.6, 25.8 | 89,000, 74,000, 94,000 | 10.8, 10.1, 11.0 |

`bench/one_host.py` gave no usable times there: `together` took 2.7 to 11.3 s without the window, and 5.7 to 11.6 s with it.

## Why the window was removed

A model tester found two regressions with real processes, which none of the workloads above had shown.

| Case | Without the window | With it | Cause |
|---|---|---|---|
| The first 16 of 48 tasks need a holder whose link has 100 kbit/s | The other 32 end in 9 to 13 s | 15 are incomplete after 45 s | The delay is on the path and the holder has pending pulls, so the receiver does not count as limited by sources |
| 6 hosts need the same 192 MiB, as tasks in different orders, with caches of 32 MiB | 1.03 copies, 26 s | 1.8 copies, 45 s | Each host opens other cells, and evicts them before the others open them |

The first has a likely fix. The second follows from any order that a host chooses by itself: an agent cannot see that other hosts need its bytes. An order must come from the planner.
**The first case also fails at times without the window:** in 3 of 11 runs, and in 1 of 8 on 6d895e40. That is [an older bug](bugs/slow-holder-keeps-receiver-from-idle-holder.md).
The removal gives up the window's gain in the model, 5 to 19% of the makespan, which was never confirmed on real machines.

## Tasks that wait for their turn

On the 500 machines, 2,891 tasks had neither a byte nor an event for over 30 s. The bytes of a group's other tasks counted as a task's progress, also for its `stalled` event.
They now count only for its stall timeout. And after 15 s without a byte, the agent fetches the task's next 4 KiB like a direct read, at most 16 at a time, and only while its receiver gets bytes.
That bounds the wait for a byte, and does not make the task end sooner. With 48 real tasks behind a slow link, the longest time without a byte fell from 79 to 18 s.

## What stands in the way

- **The agent's CPU time is not reduced.** Its local profile is per byte: copies 21%, the first use of pages 12%, hashing 9%, allocation 7%, decryption 3%. No function that
  depends on the number of tasks has over 1%.
- **A stream with a large window can wait long for its first bytes,** since the planner assigns the cells of a window in any order. From a holder at 500 kB/s, the agent had 51 MB of
  a stream, and its consumer 24 KiB. Before these changes it had none.
- The planner has no order among the open cells. A preference there would need no window, and cost no choice.

## Tests

`backlog_limit_falls_to_the_share_as_other_tasks_fall_behind`, `wait_for_other_tasks_of_an_agent_counts_as_time_without_bytes`, and in `progress/`: `agent_starves_task_until_stall_timeout.py`
and `order_of_tasks_multiplies_hot_copies.py`. The patch has the window's own tests.
