# 128,000 tasks that start at once

## Problem

On 400 hosts of 320 tasks, all hosts were acknowledged at about 12 s, within 0.5 s of each other, and almost no byte flowed before.
`bench control` did not show that: its tasks make no lookup, and its receivers register first. So `bench start` makes the calls of `cep get`:

    cargo xtask bench start --short --agents --hosts 400 --tasks-per-host 320 --holders 97 --kill-leader-at 1s

With the schedulers on 8 cores, it showed the same picture. Half of the receivers were attached at 13.2 s, and the tasks were acknowledged from 14.5 s (half) to 15.3 s (all).

## Cause

- A task made four calls: a lookup of its paths, one of its records, its registration, and one that stated its host name.
- The leader spawned each as a task of its runtime, with several boxed futures. With 128,000 waiting, all that memory was cold: `malloc` had 26% of those
  threads' samples, and `memmove` 10%. Raft and the planner's thread together had only a fifth of the time.
- A receiver can register only after its tasks' second call, so it waited behind the first two calls of all other hosts.

## Changes at the leader

1. `Resolve` takes the task's extent, and returns its records. The origin is a field of the registration. That leaves two calls.
2. A connection polls those calls once by itself, and spawns only one that must wait.
3. Registrations and outcomes wait in a queue as small values, and are proposed in batches. Each keeps its log entry, so the log's format is unchanged.
   Delegated requests of over 1 MiB have their own queue, with at most 4,096 entries in the log's pipeline. Small requests pass them, also in the leader's inbox.
4. The planner's thread gets no selection of a delegated task, and finds sessions in a hash table.

The leader's CPU time for each task, in µs, for three seeds, with the versions alternating. The machine had 32 virtual cores and a load average of 33 to 70.

| Version | Until the acknowledgement | Of that, the planner's thread | Attachment to a new leader | Outcome | Last acknowledgement, s |
|---|---|---|---|---|---|
| Commit 6d895e40 | 195, 225, 231 | 10, 13, 14 | 55, 61, 65 | 50, 57, 54 | 15.3, 15.7, 20.6 |
| **All four changes** | **79, 86, 84** | 7, 8, 8 | 26, 38, 32 | 29, 41, 35 | 5.3, 4.9, 9.7 |
| With the second lookup | 128, 113, 109 | | | | 5.7, 15.1, 16.9 |
| With each call spawned | 139, 138, 139 | | | 45, 49, 44 | 4.4, 5.3, 5.1 |
| With batches of one command | 146, 159, 123 | | | 73, 87, 69 | 6.1, 18.5, 17.7 |

The last column says little. The generator needs two to three times the leader's CPU time, and shared its cores with compilers. It shows no gain from the second change.
The origin and the second queue were not measured by themselves. The leader's peak memory at the start fell from 830 to 1,040 MB to about 370 MB.

Unboxing the lookups' futures then gave 68, 81 and 78 µs, against 223, 206 and 233 for the old commit. The load average was 78 to 142, and the last
acknowledgements came at 12.2, 18.6 and 9.9 s, against 17.3, 21.2 and 13.9 s. A running task's counters cost 2 to 3 µs for each report, so they were left alone.

In one run on 500 machines, half of the hosts had all acknowledgements at 5.1 s, and the last at 6.3 s. That was another cluster than the first.

## One receiver for a burst

In that run the median host still received under 20 MB/s until 7 s, and the planner's thread was 91 to 97% busy from 3 to 8 s. One real agent with 320 tasks on 2 cores
showed a cause: its tasks subscribe within about a second, and it started about ten receivers meanwhile. The leader indexes and plans each, and a replacement loses its assignments.

| Policy, three runs each | Receivers | Sum of their tasks | Start of the last, s |
|---|---|---|---|
| The delay doubles from 20 ms | 12, 8, 7 | 746, 693, 512 | 2.1, 2.2, 1.3 |
| And a third similar task starts no further group | 9, 7, 8 | 652, 699, 683 | 2.4, 2.3, 1.9 |
| And the delay grows fourfold (not kept) | 9, 5, 9 | 777, 516, 875 | 3.3, 1.9, 2.7 |
| The first policy again, alternating with the next | 11, 10, 10 | 645, 811, 670 | 2.6, 2.6, 2.3 |
| **The second, and a busy receiver stays until the arrivals pause** | **7, 3, 6** | **349, 322, 329** | 2.6, 2.5, 2.5 |

Any fixed series of delays ends with a receiver for most of the tasks, and then one for all. Waiting for a pause avoids the former. A receiver that has nothing
to pull is still replaced early. The cost is that a task can wait 2 s for its receiver, and not 1 s, while many others keep starting and the host is pulling.
The effect on the planner's thread at full size was not measured by itself.

## Not built

| Option | Why not |
|---|---|
| The agent answers identical lookups | Only the first of the two was identical. Merging them removes as many calls, helps without an agent, and needs no cache to invalidate |
| One log entry for a host's tasks | An incarnation is a log index. Raft takes about 18 µs for each task, of which the request table's B-trees and the snapshots would remain |
| Delegated sessions outside the planner's thread | Cancellation, abandonment and the status would need a second table, to save 7 µs |

## Wrong guesses

- Lookups seemed expensive because of strided selections, and acknowledgements because of the log's syncs. Neither was: the time was in memory that the backlog had made cold.
- The first profile, at a load average of 114, had 400 µs for each task, and 50 µs in the planner's thread. Alternating runs showed half and a quarter of that.

## What stands in the way

- A host needs 1.3 to 2.4 s of both cores to start 320 processes. They share the cores evenly, so nearly all subscribe in the second half of that time.
- 128,000 acknowledgements need about 2 s of Raft's two threads, and 1 s of the planner's, at the moment at which it must index 400 receivers.
- On the real leader, the kernel and its tunnel took as much time as the scheduler in those seconds.
