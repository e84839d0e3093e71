# Storage, timing and networking of a Raft replica

Figures are from a 32-core virtual machine under heavy unrelated load (load average 40 to 120).

## Log

The candidates were the raft-log crate and one file of our own. We wanted to keep the readable
prefix of a damaged log and to tell a torn tail from corruption, and the record framing already
existed for the stores. Writing one record per group commit makes the distinction simple: only the
last record can be torn. The crate was not measured.

## Snapshots

The plan was to store each sealed manifest as a file to which snapshots refer, so that frequent
snapshots would not rewrite it. That needs its own transfer and garbage collection. Instead a
snapshot is taken only when the log has outgrown the previous one, so snapshot bytes stay
proportional to log bytes, and it is encoded from a clone of the state on a blocking thread.

With versions of 400,000 files (11 MB of snapshot each), an empty replica caught up in 0.33 s. While
two more were published, sealed and snapshotted, a 4 kB `cep get` took 0.02 s at the median and
0.24 s at worst (890 runs), with no election. A snapshot is held in memory once more while it is
written or installed.

**A failed workaround.** openraft 0.10.2 mishandles a snapshot when the follower has a shorter,
uncommitted log of a later term. The first workaround sent only snapshots that end in the leader's
term. A process test deadlocked on it: a leader whose quorum needs that follower can never apply an
entry of its term. Now the follower first gives itself a conflicting append, which truncates the
suffix. Without that step the unit test hits an assertion in openraft.

## Elections

openraft's default leader ID orders candidates within a term, which avoids split votes, but allows
two successive leaders per term. Our term is `7 * election + replica ID`, so it can fence assignments.
The lease of 0.6 s plus a timeout of 0.3 to 0.6 s gives a small request 0.9 to 1.2 s after a kill.

Slow disks, emulated by a delay before every `fdatasync` (one run each). The time is that of a
`cep get` started when the leader is killed:

| Variant | 0.5 s per sync | 1.5 s per sync |
|---|---|---|
| Fixed timeouts | 7.1 s | fails after 20 s |
| No pre-vote for four sync durations after saving a vote (chosen) | 4.6 s | 11.6 s |

**A wrong guess.** We assumed that a follower answers a heartbeat only after its pending fsync, and
wrote a path that answers early. With and without it there was no election at either delay:
openraft waits only for the entries that the heartbeat names. The path was removed.

`quorum_loss_probe_interval` was dropped after reading its documentation. It silences a leader for
1.8 s whenever its lease lapses, so every stall of 0.6 s would become an election. Over TCP a leader
that cannot receive stops sending anyway.

## Elections on overloaded machines

With 6,000 workers on the same 32 saturated cores, a leader that was merely slow lost its quorum three
times in ten seconds, and was then replaced. Each time 6,400 peers attached again, which was the next
overload. A longer fixed timeout would slow every failover.

The timeouts now follow the gaps that a replica has seen end by themselves, its own stalls included. A
leader whose port refuses connections is not waited for, so a killed process is replaced as fast as before.
openraft has no hook for its election timer, so the replica withholds its own pre-votes, as it does for
a slow disk. In one run each of `leader-kill` at slowdown 2, the quorum was lost three times before and
once after; the probe delays of `unavailability.md` were added in the same step.

That does not give the leader more CPU time. With the share of one process among thousands its
dispatcher nearly stopped, and workers exited with false reports. Runs with 1,500 workers on 8 cores:

| Schedulers | Failed runs |
|---|---|
| Normal priority, one planner step per batch of up to 512 events | 7 of 12; 4 of 11 with the delays for crowded holders |
| Higher priority | 0 of 9 |
| Normal priority, one step per two events | 0 of 12 |

A starved thread had read reports and assigned almost nothing. Both changes are kept: the scheduler raises
its own priority where it may, which also keeps its rounds short.

## One port, two runtimes

A tokio socket is woken by the runtime that registered it, so moving only the Raft tasks would leave
them behind the clients' handshakes. The listener peeks at the ALPN value in the ClientHello and
moves the socket before the handshake. 6,000 simultaneous connections to the leader were served in
1.3 to 1.8 s with no election. We did not measure a shared runtime.

An attempt at 25,000 connections hit the machine's limit of 20,000 descriptors, and the rest waited
20 s for a timeout. In that state the replica could not have opened a snapshot file or a connection
to another replica. It now reserves descriptors, and closes excess clients at once.
