# Design: versions that share their parent's segments

None of this is built. It records how the present representations extend, and where they do not.

## Identity

A shared segment must be one thing for holders, caches and relays, which all use `(VersionId, SegmentId)` today. Keep that key, and let it
name the segment's **origin**: the version that first sealed it, and its ID there. Call the segments that one seal adds a *layer*.
A version is then a list of runs, each of which maps a range of its own segment IDs to a range of one layer.

- Nodes, placements, pinned copies, cache lines and `HoldingsTable` stay keyed by layer. A child adds one row on the nodes that publish into it,
  and none on the others. Inherited holders need not run.
- The leader loads and releases layers as it does versions now (`leader/versions.rs`). `CopyCache` counts each layer once.
- A request spans several layers. A worker's records need the origin of each segment, and pulls use it. For the planner, one receiver for each
  layer is the small change, and one cell space for each chain the faster one: 1,000 layers would otherwise be 1,000 receivers. Cells of a
  chain can be numbered by appending, but the cell size is then that of its first layer.

## The manifest

File IDs follow the byte order of the names, and clients rely on that, so inserting a file renumbers the later ones. Make `Manifest` a sequence of
slices of immutable tables, with the first file and segment of each. A lookup gains one binary search. A flat list of slices grows by two for each
version, so a chain of 1,000 takes 1 million entries in all; a persistent tree avoids that.

The log carries only the difference: the layer's own manifest and the removed names. A snapshot has the layers and the slices.

The digest must equal that of the same parts without a parent, and it is a hash of the flat encoding, whose header has the file count. So it
cannot be updated incrementally. `Manifest::iter_pieces` streams that encoding in constant memory. A follower decodes and hashes at 0.3 µs for each
file, so a million fit into a seal of 1 s, and 30 million do not. Compute the digest once on the leader, and store it: recomputing 1,000 of
them at each restart would take minutes. Each layer keeps its own digest, which followers verify.

## Removal

`cep rm` removes a name. A layer gets its `Removal` only when no version has a run in it, and the catalog then records a change for that layer.
Nodes need no new rule: they delete after a linearizable read of that `Removal`, and keep everything that a restored catalog does not know.
Two details need care:

- An open child must pin its parent's layers from its first publication on.
- `NodeVersion::Replaced` and the confirmation of `--delete-pinned-copies` go by name, and must go by layer. The confirmation belongs to the last user's removal.

A layer of which one segment is still used stays whole. Freeing single segments can come later.

## `NAME@latest`

`VersionId` orders versions by their opening, not by their seal. Store the log index and the leader's time of each seal, and an index of the sealed
versions of each `NAME` by that index. Resolving `latest` needs a linearizable read, where other names are answered by any replica.
