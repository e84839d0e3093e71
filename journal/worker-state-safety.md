# Durability, conversion and comparison in the worker's store

Three decisions, for bugs 119, 134 and 177, and 174 to 176.

## Seeing every failed writeback of a tree

A tree opened each file for each write, and again for its fsync. That last descriptor misses an error that another program has received, or that left
the cache with the inode.

| Option | Verdict |
|---|---|
| Read the output back with `O_DIRECT`, as a publication does | Not built. It reads each byte from the disk. A publication needs that because another program wrote the bytes |
| Always use `syncfs` on the root's old descriptor | Not built. A small download would wait for every other program's writes, and overlays, FUSE and Linux before 5.8 report nothing through it |
| Call `fsync` after each write | Not built. It costs a commit for each file |
| Keep a descriptor of each unsynced file | Chosen. Beyond 64 files, `syncfs` takes over where it is reliable, as before. Elsewhere the writer syncs when 4,096 files, or half of the descriptors, are open |

The kept descriptor is read-only, because the final check takes an open writer for another program.

The first bound on descriptors was wrong. It looked at the number of the descriptor of the write, on the theory that Linux hands out the lowest free
one. That descriptor is closed at once, so its low number returns while the kept ones climb. The measurement below found it, with `EMFILE` at a limit of 1,024.

Seconds for 20,000 files of 1,000 bytes, in three alternating runs, on a loop device of a machine with a load of over 100 on 32 cores. The earlier build
is a release build, and the later one an optimized development build, so small differences mean nothing.

| Output on | Before | After |
|---|---|---|
| ext4 | 1.1, 1.4, 1.7 | 1.1, 1.8, 2.0 |
| An overlay over ext4 | 1.8, 3.1, 4.8 | 3.8, 3.8, 5.2 |
| The same, with a hard limit of 1,024 descriptors | 1.9, 2.1, 3.0 | 14.2, 21.2, 17.3 |

The last row has about 40 syncs in place of a few, and the writers wait for each. NFS and Lustre take the path of the overlay, and were not measured.

## Keeping a journal when segment IDs change

| Option | Verdict |
|---|---|
| Number the segments of records by their rank in the request | A new format, and old journals would still need a conversion. It would not help with another version |
| Append converted records to the journal | No atomic step is needed, but the old records then look like modifications of an output |
| Use the old payload as a second source of an update | It would also keep renamed files. It copies every byte, and an interruption during the copy needs a chain of such sources |
| Write a converted journal and request, and rename both | Chosen. The format stays, and one function serves a resealed version and a later one |

A conversion removes the hard links first, since the new version may change a linked file. The first draft kept the records of those files. An update
then took their bytes for received ones, found them absent, and would have downloaded what the earlier output has.

Not kept: the received bytes of a segment whose root has changed, such as the last gigabyte of a growing file, and those of a packed output whose offsets shift.

## Bytes under comparison

[The first design](updating-outputs.md) was pleased that neither the worker nor the planner had changed. Both bugs came from that: an unverified leaf
of a resumed download needs only the disk, and one under comparison needs a holder.

- A further list in each progress report could tell the leader about cells that are neither missing nor held. A snapshot already can, so the worker sends
  one when an assignment ends with such a cell.
- The driver could turn the waiting bytes into missing ones while their probes are unavailable, and take them back. But the pulls start at the holder's
  return, before the driver notices. So the worker has a third set, which it watches and reports but never pulls, like the cached bytes of an agent.

The leader plans only the probes. If it has a relay for other bytes of a file whose probes are lost, those bytes are still reported. The update cannot
complete in that case anyway.
