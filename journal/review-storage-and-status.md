# Review of volatile storage, ranks, users' files and the status (90, 91, 93, 99 to 101, 104, W7, W8, W15)

## A file of several nodes counted once for each

Three nodes that published one file of a shared file system showed 0 single-copy bytes, while `cep replicate --copies 2` copied all of it.
A repair that follows the status would never have run.

| Option | Verdict |
|---|---|
| Compare paths | Wrong for hard links and for different mount points, and for equal paths on two local disks |
| Compare the stored inode numbers alone | No I/O, but hosts from one image have equal numbers. The status would ask for a repair that copies nothing, forever |
| Record the identities at the seal | A new stored format, and stale once a file is replaced |
| A hash of each identity | A missing birth time must match any, so a hash of the whole identity cannot be compared |
| Announce the identities that `cep replicate` compares | Chosen. One rule, `FileIdentity::may_equal`, decides for both |

The monitor's `stat` already returns the birth time. The UUID and the durability cost a few calls for each device and step, and a second `stat` for each file, until the files are known. Entries are differences
from the previous one, which I estimate at 7 bytes for a file. Beyond 8 MiB the bytes are `unknown_bytes`. An announcement waits until the monitor has left
its version, or a version of a million files would be announced 4,000 times. The leader subtracts, for each cell, the holders whose file an earlier holder
serves there, so a file that is blocked on one node still counts through another. The cost of a status with a million files is unmeasured.

## A file in memory counted after a restart

A start judges each file by the mount above its path, without I/O. A replica that had been moved to tmpfs behind a symbolic link therefore counted again.
`cep drain` was not affected, since it examines each file. The monitor now does so when it first identifies one.

The first version of the test passed on the faulty code: a restart at once finds a changed fingerprint, and examines the file for that reason.

## The finish time

Reported over true value in `finish_time_ignores_slowest_link.py`, one run each on a busy machine:

| Case | Before | After |
|---|---|---|
| 8 requests each need a node of 1 MB/s and one of 3 MB/s | 0.25 to 1.13 | 0.91 to 1.14 |
| One of 9 requests that share 2 MB/s has a link of 100 kB/s | 0.05 to 1.10 | 0.97 to 1.10 |

Each has a lower bound now. A saturated node needs its unassigned first copies over its rate. With half of its assigned bytes added, one run with
relays gave up to 1.24, and one without them 1.08, so they are left out. A request whose pulls spend most of their time outside a saturated source needs its missing bytes
over its highest rate. I rejected a comparison of the rates within a group: a request that waits for its turn is slow too.

Still too short, by reasoning: a stream with a slow consumer in such a group, and a link that is faster than the request's present share,
and will limit it only when the others have ended.

**A wrong guess.** With `tbf` on the bridge port of the slow worker, the node of 2 MB/s delivered only 0.5 to 1.7 MB/s in all, and d4e35c2 did likewise. I suspected the planner.
Packets in a queue of the node's own host count as its backlog, so the send queue held back every receiver. Behind a router the node delivers 2 MB/s.
By that reasoning a node with a slow and a fast interface has the same problem. That was not tested.

## Tried without a finding

- Volatile storage: a bind mount of tmpfs over a published file; a link to tmpfs in a published directory; `versions/` on tmpfs, which refuses the pinned copy.
- Ranks: publications without `--part` before two indexes; one path that two ranks overwrite. A node cannot tell a second rank without `--part`
  from a repetition, if that rank has the same path or gives its index on another node. It then replaces the bytes, as documented.
- Users' files: hidden files, directories and links as `OUTPUT.cep`; another output inside it; `OUTPUT.tmp`; a foreign index; `cluster-epoch` in a new data directory.
- Stale names: every connection and ping of the pool calls the locator. Direct reads from Python took at most 0.9 s, also under a new leader.
- Caches of former IDs, and the records after a seal: read, and their tests run.

## Changed tests

| Test | Verdict |
|---|---|
| `stream_fails_only_at_consumed_loss.py` | The old one asked for what no sender can know. The new one has its data and outage, and both sides of the definition |
| `counted_copies.rs`; the partial cells in `status/tests.rs` | Stricter: exact counts |
| `deleted_file_multiplies_leader_load.py` | The same limit. Idle packets are no part of the claim |
| `status_rates_are_wrong.py` | The same 10%, over the documented window |
| `--trust-volatile-storage` in two tests of full disks | Their tmpfs only limits the space |
| Reserved names in `holder/tests/copies.rs`; the FIFOs in `OUTPUT.cep/` | Stricter, or the same with the new marker |

The unit tests of the counters, the locator, periodic runs and copy counts had not been seen to fail. Each of those seven failed under a mutation of its code.

At a load average of 1,000, the scripts of rates and of packets per seal failed: the true rate then varied threefold within a run. Both passed at about 150.
