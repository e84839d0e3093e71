# Updating an output to another version

A mirror of a running model needs 5 MB of a new version, and had to download all 549 MB again, with `--overwrite`, which also deletes whatever the
user has put there. The target is 1.05 times the new bytes, between any two versions, with the guarantees of any output.

## What differs

Segment IDs and parents were no option: a grown file is a new file also in a child, and two versions need not be related. So content decides.

| Option | Bytes for 5 MB appended to 544 MB, with a new header | Verdict |
|---|---|---|
| Equal segment roots only | 549 MB | Kept for unchanged and renamed files |
| A new call that returns the hashes of all 16 KiB groups | 1.06 MB of hashes, 1.2 times (computed) | Needs a new message on holders, relays, caches and agents |
| One leaf with its proof for each MiB | 0.33 MB of probes, and worse for a smaller append (computed) | One round, but grows with the old size |
| The first and last leaf of a region, then the same in each subtree that differs | 5,000,512 | Chosen. It needs no new message: a probe is an ordinary pull |

The bytes under comparison are *unverified* for the worker, like the records of an earlier run, and a probe is reported as damaged. So neither the worker's
state machine nor the planner has changed. The driver polls for arrived probes every 5 ms. If a loss is confirmed meanwhile, the comparison is abandoned, since
a request with unverified leaves never ends. Copies pass `write_block`, so a wrong comparison can cost bytes and nothing else.

[That was wrong](worker-state-safety.md#bytes-under-comparison): the worker has to know which bytes wait for a probe.

A region without any equal subtree is fetched whole. Without that rule, a recompressed file would be probed down to single leaves.

## Keeping the earlier output whole

| Option | Problem |
|---|---|
| Change files in place | Not atomic |
| Copy every unchanged file | Twice the space, and writes in proportion to the mirror |
| Reflinks | Absent on ext4, NFS and Lustre |
| Hard links, then `RENAME_EXCHANGE` | Chosen. A write to the payload could reach the user's file |

Three rules close that hole: the store never writes to a linked file, damage in one ends the update with status 2 in place of a repair, and any run that is no
update first removes the links. The first design missed a sequence of two ordinary events: the user follows the error's advice and moves a modified file away.
The payload's link then led to that moved file, and the rerun would have repaired it. A rerun now removes each link whose target has left the output, and a link is
kept only where the file system reports its link count.

A direct exchange of `payload` and the output would leave the earlier output under the name `payload` after a crash, where any rerun writes to it. Hence the
rename to `exchange-INODE`. `tests/faults/worker/crash_during_update.py` kills 98 updates, half of them with a power loss, and reaches both sides of the exchange.

Files of the user in the output are refused, and not carried over: `cep verify` and a rerun refuse them too, and a carried file could collide with a later version.

Each byte is hashed once, just before the exchange. A pass at the start would refuse a modified file sooner, and double the reads of every update.

## Measurements

`bench/update.py`, two runs on 8 cores of a loaded machine, over loopback, with everything in the page cache and without LTO:

| Change | Update | Received | New download |
|---|---|---|---|
| A file of 5 MB beside 100 of 5.44 MB | 0.28 s, 0.20 s | 5,000,000 | 0.61 s, 0.52 s |
| The same beside 100,000 of 1 kB | 4.0 s, 4.0 s | 5,000,000 | 2.3 s, 2.4 s |
| 5 MB and a header in one file of 544 MB | 0.70 s, 0.59 s | 5,000,512 | 0.42 s, 0.43 s |
| 50 regions of 100 kB in that file | 0.87 s, 0.95 s | 5,436,416 with subtrees of 16 KiB fetched whole; 5,178,112 with 4 KiB, as now | 0.36 s, 0.39 s |
| All of that file | 1.38 s, 1.21 s | 544,000,000 | 0.39 s, 0.42 s |

So over loopback an update saves time only with large unchanged files. No slower link was measured. What stands in the way, by counting the
operations (nothing was profiled):

- A changed file is hashed three times: for the comparison, as the copy is verified, and as proof that it is unmodified. The earlier journal has the hashes for the
  first where both versions cut the file alike.
- A small file costs a link, an unlink, a read and about ten `stat` calls, in four scans of two trees.
- Ranges of a changed segment are fetched again, since a comparison needs the whole earlier file.
