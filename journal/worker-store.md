# What a worker stores in order to relay and resume

## Problem

A worker must prove any subset of what it holds to a receiver that knows only the root: while it is
still receiving, after the rename, and after a restart with a damaged state. A 300 GB request has
18 million 16 KiB groups, and with 640-byte runs it has 470 million runs.

## Options for the hashes

The sizes below are computed. Only the third option was built.

| Option | Cost | Verdict |
|---|---|---|
| A map from tree node to hash, in memory | 1.2 GB of hashes for 300 GB, before the siblings of runs | Too large |
| One position-addressed hash file per segment, and a journal of ranges | Scattered small writes. A block's proof depends on hashes that other blocks wrote, so one damaged page invalidates unrelated blocks | Fragile |
| One journal record per block, with its edge bytes, its hashes from the 16 KiB level up, and its own siblings up to the root | At most 1.4 kB of repeated path per block, on disk only | Chosen |

Because each record is self-contained, replay can skip any of them, and integrity does not depend on
the order of writes: a record that reached the disk before its data fails verification and is
fetched again. The fsync order matters only for `durable_bytes`. It also makes a "complete" record
unnecessary. The rename is the commit point, and a rerun decides by hashing.

## Options for the set of held leaves

The first design kept only an index of records by their bounds, and read the records to answer "is
this leaf held". That failed on paper in two places: anchors were needed on the network thread
without I/O, and after a record became unreadable nothing said how many bytes had been lost. An
explicit set of leaves has one range per run. The store keeps *spans* instead: each run of held
leaves extends to the next selected leaf, so neighboring blocks merge and a complete segment is one
range. Counting the selected bytes of the spans is symbolic, and is the store's own check of exact
coverage before the rename.

## Anchors

Verifying a leaf reveals both children of all its ancestors. So the lowest known node above a
missing leaf is the largest node without a held leaf, these nodes are disjoint, and one byte (the
level) describes each. A property test shows that the remainder of a partly received segment needs
no proof bytes at all.

The receiver still hashes every block up to the root, taking the omitted siblings from its records.
That costs at most 22 parent hashes, and a damaged local hash can then reject a block but not admit
one. The rejection would repeat forever, so a failed proof also checks the neighboring records.

## A bug that fuzzing found

Resume first checked a record's groups and folded them to the root, but did not compare the
record's stored upper hashes with the computed ones. A record with a valid checksum and one wrong
upper hash resumed as intact, and then made the next block of the segment fail. Now every stored
hash is compared.
