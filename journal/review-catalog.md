# Review of the catalog and the leader at scale

No defect of the product was found. [The author's entry](catalog-scale.md) has the design.

## On real processes

One local cluster of three schedulers and three nodes went through these steps in order, once.

| Trial | Result |
|---|---|
| State of d4e35c2: a snapshot and later log entries, 4,000 files, pinned copies, an open and a removed version | The same listing and bytes. The open version seals, and the removed name refuses other content |
| A streamed snapshot is halved, one byte short, empty, has a flipped bit, or has zeros in its summary | Each replica becomes ready again with a new snapshot |
| A node with pinned copies is paused, or dead, during `rm`, a new seal of that name, and an election | It deletes the old copies. The new version counts one copy |
| The only holder of a version dies and returns; a file is deleted; a directory is deleted | The cached counts follow each change, and a download exits with 3 |

## The planner

`tests/planner/churn.rs` applies 1,500 random events for each seed between single steps: elections, unloaded versions, caches, and stages on
nodes and on workers, whose hosts leave or attach again. About 2,400 seeds had no panic and no wrong list of lost cells. The test fails if
`Storage::revision` does not change, or if `Stages::hosts` lacks a host.

If all stages on workers attach and then stay silent while their hosts report, all requests still complete, in up to 140 simulated seconds
instead of 28. The planner keeps starting stages on those hosts. No ordinary fault is known to have that effect.

## A test that depended on time

`caches_outlive_nodes_and_the_leader_and_are_no_copies` had once seen the holder send 524,416 bytes, which is one block of a direct read with its proof.
It passed 62 runs under load. A pause of a cache for 0.9 s gives one such block too: the upload limit already queues a pull for 0.5 s, and a pull that
is 1.2 s old is repeated at the holder. The test now permits that only if the read has taken 1.2 s.

## Only read

- The cursor after restored catalogs, the watcher's bookkeeping, and the metrics.
- Power loss during a snapshot: the hash is written before the file's `fsync` and rename.
- An acknowledgement still follows the commit of its registration. Only its order in the leader's inbox has changed.
- The limits of the request table are part of the state machine. A log from a release that had reached its 100,000 records replays with the new
  limits, so a replica may keep records that another one's snapshot has dropped, until those expire. This was not tried.
