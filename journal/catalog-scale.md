# A catalog of many versions and many files

Figures marked *idle* come from an idle 32-core machine at commit 40db2d46, one run each. The others are from a machine with a load
average of 30 to 150, so only their CPU times and sizes mean much. The earlier figures are those of commit d4e35c2.

## Elections

**Problem.** With 5,000 versions of 1,000 files on 400 holders, a new leader took 14 CPU s and 8.8 GB before it planned anything. It built
the planner's tables for each version, and decoded 2 million announcements. That benchmark omitted a third cost: at each attachment, a
node made one `RecordCopies` call for each of its versions.

| Option | Assessment |
|---|---|
| The leader asks the nodes when a version is requested | Not built. It adds a round trip, and a state in which a version has no holder yet. The metrics need all versions anyway |
| A node states that it serves what is placed on it, with a hash of that | Not built. The status still needs each node's file identities, which are most of the bytes |
| One encoded `Holdings` for each node and version | Not built. About 68 bytes each by count, so 136 MB. The UUID of the file system and the absolute times are half of that |
| **Pages of rows, each relative to the previous one (`HoldingsTable`)** | 41 bytes each. The leader stores a received page without reading it |

The leader therefore always knows every holding, and only the planner's tables are loaded on demand.

| `xtask bench versions`, *idle* | Election | First request | Removal | First status; later ones |
|---|---|---|---|---|
| 5,000 versions, 1,000 files, 400 holders | 0.065 CPU s, 86 MB | 2.8 ms | 6 ms | 9.7 s; 0.12 s |
| 500 versions, 10,000 files, 10,000 holders (before: 8.3 s, 3.2 GB) | 0.26 CPU s, 149 MB | 62 ms | 142 ms | 33 s; 0.30 s |

The benchmark has no I/O. A real leader also receives and decrypts the 82 MB, which take 0.7 s on a link of 1 Gbit/s.

## Seals and removals

**Problem.** A node compared all its versions with the catalog after each change. The removal of a version also replaced its inotify
instance, after which it examined all its files.

A poll now names the changed versions. The names are hints, and deletion still needs a linearizable read, so a missed one can only delay a
deletion or a record. The hard part is to know when the hints suffice after an election.

- Equal generations prove nothing: a restored catalog can have made as many other changes.
- A hash chain over the changes would have to be in the snapshot, which means a migration.
- **Chosen:** the cursor has the random marker of the leader's term and a log index, which `History` already keeps to detect diverged logs.
- A backup can contain the cursor and lack a record that the node made just after it. `ChangeTracker` repeats such calls.

**Wrong guess:** that one comparison at the start is enough. Releasing a directory can uncover an orphan inside it, and only the former second
comparison had restored that. `orphan_recovery_deletes_pinned_copies.py` found it.

| `RAYON_NUM_THREADS=2 xtask bench seals --growing-rounds 3`: a node's CPU ms for each version | 8dccc11 | 40db2d46 |
|---|---|---|
| Seals 1 to 500; to 1,000; to 1,500 | 15; 33; 59 | 6.6; 6.8; 7.0 |
| Beside 1,500 versions: seal, read, remove the oldest and delete its files | 170 to 195 | 22 to 39 |

The scheduler takes 13 to 16 ms for each seal at both commits, whatever the number of versions. Without that variable, a node on 32 idle cores
takes 67 ms, probably because `run_on_all_cores` starts a pool of 32 threads for each step.

**Wrong guess:** that a node learns of a removal before the user deletes the files. It can take a second, so `cep rm` followed by `rm -r` deleted a
watched directory, and that still replaced the inotify instance at 40db2d46. The watcher now handles a deletion by itself, and finds the versions
of an event by its directory. A replacement then takes 11 ms beside 800 versions, 4 ms more than a seal. A move of a watched directory still replaces the instance.

## Memory while versions are replaced

A node had gained 3 kB for each version that was read and removed. The range server kept a mount table and its queues for every version, and now drops those.
The planner also kept a counter for each version that had been cached.

In the run above, the scheduler had 65, 72, 77, 78, 79 and 81 MB after each 500 replacements, and a node 62, 68, 74, 78, 80 and 83 MB
(before: 82, 98 and 106). By `mallinfo2`, with one file for each version, the scheduler's heap in use grows by 4 kB for each version that is sealed, read
and removed, and its free heap levels off. About ten log entries and a request explain most of that by count, and both are bounded. The node's heap in use grows by
1 to 2 kB. **That is not traced,** and 3,000 replacements are too few to show a plateau. The bounded history of sent chunks takes 0.6 kB of it.

## 30 million files

**Problem.** The leader needed 675 bytes for each file of a seal, which is 20 GB at this size. The changes were measured only together, so the
sizes in this table are counted.

| Change | Saves, for each file |
|---|---|
| Parts stay encoded (`PartList`), and are merged file by file into the manifest | About 500 bytes on the leader |
| The manifest is encoded into the log's chunks and into the snapshot in pieces | Two copies of 47 bytes |
| It is decoded from the chunks in place | Two copies of 47 bytes on followers, and one at a restart |
| The status counts copies in windows of 131,072 segments, and keeps the result | About 150 bytes. It had also exceeded the 1.2 s of `cep status` |

`xtask bench files`, *idle*: three real schedulers, and 400 holders that speak the protocol. **The records are synthetic:** no file exists, and no
node process takes part. Consecutive files are on different holders, which is the worst case. Each file has one copy and a name of 32 bytes.

| Step | Time | Longest call that needs a quorum | Peak of the largest replica |
|---|---|---|---|
| Seal, with all holders' records | 60 s | 0.16 s, and no election | 6.7 GB |
| Snapshots on all replicas | 4 s later | 3 ms | 6.7 GB |
| First assignment | 3.6 s | 2 ms | 7.1 GB |
| First status; second | 13 s; 7 ms | 7 ms | 7.5 GB |
| Leader killed, until an assignment | 3.8 s | 1.0 s | 6.9 GB |
| A replica without log and snapshot | 16 s | 7 ms | 5.3 GB on that replica |
| Restart of all, until an assignment | 15 s | 12 s | 5.3 GB |

The first status took 35 s at 4 million files when all holders had the same inode numbers, as new file systems do. It compared each
pair of holders. It now compares only files that have common segments.

## What stands in the way

- **Loading that version occupies the planner's thread for 3 s,** so a failover misses 2 s, and other jobs wait meanwhile. It is two cache misses for
  each run of each holder. The shares are independent, and could be built on other threads.
- A follower decodes the manifest when it applies the commit, for about 10 s. If it is elected in that time, it serves only afterwards (not measured).
- The leader keeps 6.4 GB after the seal, and a restarted replica has 3.8 GB. The rest is probably freed heap. Each further copy of all files adds 1.5 GB of
  parts to the seal, so two copies may exceed 8 GB. `malloc_trim` after the assembly is the first thing to try.
- A replica that has the version and installs a snapshot holds both manifests, about 9 GB by count. It could keep the manifests whose digests it knows.
- `ListLostCells` counts the whole version for each page, and `Placement::add_holder` copies the whole placement under the state's lock.
- A real node takes 1.5 kB for each of its files, so 30 million need some tens of nodes.
- Each removal leaves its name, digest and totals in the catalog for good. A node that returns late needs them.
