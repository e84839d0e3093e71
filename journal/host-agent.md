# The host agent

## Problem

Every task was a peer of its own. With 128 tasks on a host, each byte was decrypted and verified once per task, tasks that did not overlap in time
each fetched a copy, and the leader spent a handshake and about 7 ms of planning on each.

## How tasks get their bytes

`experiments/host-sharing/paths.c`: 32 processes on 8 cores each copy 128 MiB of a filled cache to a file on tmpfs. CPU seconds per GB, three runs.

| Path | Per delivered GB | Filling the cache, per distinct GB |
|---|---|---|
| No process: a shared file with range locks | 0.74 to 0.79 | 0.49 to 0.56 |
| Shared memory, `pread` | 0.69 to 0.76 | 0.48 to 0.59 |
| Shared memory, `mmap` | 0.69 to 0.72 | the same |
| `sendfile` from shared memory to a Unix socket | 0.76 to 0.80 | the same |
| **`write` from private huge pages to a Unix socket** | 0.91 to 0.98 | 0.15 to 0.19 |

Shared memory has no huge pages with the kernel's default settings, so it is three times as expensive to fill. The socket therefore costs 0.15 more per GB
when each byte has six readers, and 0.15 less when it has one. It was chosen for what it removes:

- A task holds no descriptor of the cache, so it can read nothing but what it is sent. A mapping outlives a revocation.
- No block is pinned or validated. With `sendfile`, pages in a socket must not be reused until the task has read them.
- The memory of a task does not include the cache.

A cache without a process costs as much as shared memory does. It would leave each task its handshakes, its detector and its place in the planner, and
could not relay after the tasks have exited.

## Other choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who reports a loss | The task. When the holders of a missing range stop answering, it leaves the agent and runs its own detector, with the time that it has waited | Mirroring the agent's reports: a second state machine for the 30 s, which would also have to survive the agent's death |
| Whose credential pulls | The task's, which it hands over | The agent's: it would have to repeat the leader's checks of revocation and expiry, and pulls would lose their owner |
| What the planner sees | One receiver per group, whose selection never changes. A group that grows is replaced | A selection that grows in place: every index of the planner assumes a fixed one. One receiver per version for all of it: relays and stages are chosen by demand |
| Which tasks form a group | Those that overlap, and similar ones that start together | Only those that overlap. With 128 tasks of `mixed`, a host then had about 55 receivers. On 100 hosts the leader's thread was saturated, and the job was no faster than without agents |
| Files of the cache on disk | Unnamed, verified when loaded | Named ones would survive a restart, but need an owner, a lock, a format and a clean-up after a killed job |

## Measurements

These are single runs on cores that other work shared, so only large differences count.

`bench/one_host.py --tasks 32 --file-mib 1024` on 8 cores: makespan, CPU seconds per GB, and copies on the link.

| Case | Agent | No agent | nginx cache | Local copy |
|---|---|---|---|---|
| `together` | 1.12 s, 2.3, 1.00 | 0.99 s, 4.2, 1.16 | 0.96 s, 2.5, 1.02 | 0.23 s, 1.0 |
| `staggered` | 1.56 s, 3.5, 1.00 | 1.41 s, 2.6, 2.01 | 1.28 s, 2.2, 1.02 | 1.27 s, 0.8 |
| `disjoint`, 2 GiB | 1.95 s, 4.7 | 1.13 s, 2.5 | | 0.9 |
| `single`, 2 GiB | 1.21 s, 2.8 | 0.91 s, 1.7 | | |
| `streams`, 2 GiB | 1.27 s, 3.4 | 1.44 s, 4.4 | | 0.9 |

- A cached read of 4 KiB from Python takes 68 µs, and a direct one over loopback 265 µs. The first read through the agent takes 600 µs.
- Two hosts of `mixed --scale site-10`, with 128 tasks each: one receiver per host after 0.4 s, and 1.05 times the floor.

### At full size

`bench/one_host.py --cases together --repeats 2`: 128 tasks and a file of 4 GiB, commit 501c5b34, on an idle 32-core EPYC. Both runs after a warm-up, with the systems alternating.

| System | Makespan, s | CPU seconds per GB | Link copies | Anonymous memory, GB |
|---|---|---|---|---|
| Agent | 2.37, 2.40 | 2.31, 2.44 | 1.00 | 4.0 |
| No agent | 3.07, 3.14 | 4.21, 4.22 | 1.23 | 3.5, 3.7 |
| nginx cache, whose files on tmpfs are not counted as memory | 2.70, 2.79 | 2.10, 2.14 | 1.01 | 0.4 |
| Local copy | 0.84, 0.87 | 1.39, 1.42 | | 0.1 |

Both targets are **missed**: the agent takes 0.87 of nginx's time (target: 0.5), and 1.7 times the CPU time of the local copy (target: 1.5).
`staggered` and `disjoint` have no result at this size; one case with four systems and `--repeats 1` takes over 80 s. [Shared hosts](shared-hosts.md) has the testbed's figures.

The socket has since been replaced by a shared buffer for each task. [The CPU time of a host](host-cpu.md) has that, and what stands in the way.
