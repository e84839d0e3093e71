# Pinned copies, drain, replicate and scrub

## Problem

Retiring a node meant copying its files by hand and publishing them elsewhere. Nothing hashed stored bytes unless a
file's timestamps changed or a worker complained. The commands that fix this decide when an operator may destroy a
disk, so a wrong success loses data.

## Design

| Part | Where | Job |
|---|---|---|
| Command | `cep-peer/src/replication` | Lists batches of segments with equal holders, and runs passes over the incomplete ones |
| Counting | `cep-core/src/replication.rs` | Which copies count, per 16 KiB group; the cost of each target |
| Log | `cep-core/src/catalog/pinned.rs` | Draining nodes and pinned segments |
| Leader | `cep-scheduler/src/catalog/replication.rs` | Forwards two idempotent tasks through the queues of publication |
| Node | `cep-store/src/holder/{download,pinned,scrub}.rs` | Pulls, verifies and binds; hashes on request |

A pinned copy is an ordinary binding whose source file is `N.data`, so serving, monitoring, repair of hashes and
announcements are unchanged, and so is the encoding of `N.segments`.

### Why status 0 is safe

1. A node reports a group only after it has hashed it, or has verified and synced it and the catalog has its entry.
2. The log refuses publications, replicas and pinned copies for a draining node, and refuses the drain of a node with
   parts of an open version. A listing after `StartDrain` is therefore complete.
3. The command succeeds only if a linearizable list of nodes, read after the last report, shows each counted node alive, with
   the same incarnation and not draining, and shows the same drain ID. A node that drains later lists those copies itself.

| Fault | Result |
|---|---|
| The target crashes or loses power before `N.segments` | No binding. `pinning.*` is deleted at start, and a renamed `N.data` is replaced or deleted with the next binding `N` |
| It crashes before the Raft entry | It syncs its version directories and records its pinned segments at every start. That also covers a lost `identity` and a lost end of the log |
| The leader changes | The command repeats its calls. A node downloads one batch at a time, so the repetition finds the copy and only hashes it |
| The target starts to drain during the download | Its entry is refused, and another target is chosen |
| The drain is cancelled and started again | The drain ID differs, so the first command fails |
| The source dies during the download | The received groups are bound as a fragment. A later pass replaces it, and pulls those groups from the node itself |

## Options

These were decided by reading the code and by arithmetic. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Transfer | A scheduled request, as for `cep get`. Its store has a journal and another layout, so the result would be hashed and indexed a second time. A copy has one receiver, so relays gain nothing | The fetcher of partial replicas, with 4 pulls of 1 MiB in flight. It probes a silent source instead of timing out a slow one |
| Layout | Sparse files at the version's offsets need no new read path. But 8-byte runs at a stride of 64 take 8 times their size, and each small file costs an inode and an fsync | One packed file per batch; `SourceFile::get_positions` maps offsets to ranks |
| Coordinator | A job in the leader continues without the command, but its progress must be replicated or is lost in a failover | The command. Its memory is proportional to the batches |
| Evidence | Announcements cost no I/O, but miss silent damage in the replica that is about to become the only copy | Hash every counted copy in every run |
| Repair | Storing only the damaged groups saves space, but a block is served from one copy, so readers would still get `Damaged` | Rewrite the segment, after a probe has shown that some source has a missing group |
| Damage without another copy | Failing the segment abandons up to 1 GiB for one group | Bind the rest as a fragment, and exit with 3 |

## Mistakes

- The staging lock was released when the files had been renamed, before the binding was visible. After a failover the repeated
  task downloaded the batch again. The failover test found it by the binding's number.
- Progress first advanced only per batch. 48 batches of 1 GiB from one source at 100 MB/s would show nothing for 8 minutes. Nodes now
  send their tasks' byte counts with each poll.
- The download threads ran their pulls with `Handle::block_on`, so SIGTERM made their timers panic and the node exit with 1. Each pull is now a task.
- Three rules were harmless while a data directory had only hashes, and would have destroyed only copies: a newer replica
  displaced an older one, a damaged index was ignored, and a version that the catalog had lost was deleted when its name or ID was
  reused. Now a published file displaces no pinned copy, the index has a mirror, and such a version moves to `orphaned/`.

## Measurements

Release build of commit 7e4eb56, a local cluster with 2 nodes on one virtual disk, on a shared machine with 32 cores and a load
average of 6 to 17. All three runs are listed. After each, the drained node was killed and the version was downloaded and compared.

| Holding | Drain | Second drain (hashes only) | Scrub of both nodes | Peak memory of the target |
|---|---|---|---|---|
| One file of 4 GiB | 2.4, 13.8, 11.7 s | 2.2, 2.6, 1.6 s | 1.8, 2.3, 2.2 s | 26 MiB |
| 100,000 files of 1,000 bytes | 1.4, 1.5, 1.7 s | 0.9, 1.0, 1.0 s | 5.5, 4.5, 5.8 s | 101 MiB |
| 8 of every 64 bytes of 1 GiB | 0.7, 0.5, 0.5 s | 1.2, 1.0, 1.2 s | 3.1, 2.5, 2.3 s | 36 MiB |

The spread of the first figure was not analyzed; other programs wrote to the same disk. A node's memory grows with its
segments, as for published files. A source with `--upload-limit 40kB` drained 2 MiB in 26 s without a timeout. Nothing above
4 GiB was run.

With a task per pull (d1f0bbc), at a load average of 45 to 650, the large file drained in 6.4 and 11.1 s with 44 MiB, the small files in
1.9 and 1.8 s with 109 MiB, and the strided one in 0.6 s with 38 MiB. A time limit ended that series after five runs.

## Known limits

- Nothing replicates or scrubs by itself, and surplus copies are deleted only with their version.
- A batch has one set of holders. Many small files with a different set each yield small batches, each with its own fsyncs and log entry.
- Each log entry copies the version's placement, and makes the planner derive its tables again.
- Targets are balanced by the bytes of the current run, not by their free space.
