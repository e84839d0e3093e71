# Versions that share their parent's segments

**Problem.** Adding 5 MB to a version of 544 MB hashed, sent and replicated all of it again, and missed every cache. A shared segment has to be
one thing for holders, pinned copies, caches, agents and relays, which all use `(VersionId, SegmentId)`. Removal must lose nothing.

## Options

| | Key in a pull | Changes | Risk |
|---|---|---|---|
| A. Layers everywhere | The version that first sealed the segment, and its ID there | Each record names its origin; pulls are batched by it; the planner gets one receiver per layer, or cells per chain anyway | 1,000 layers are 1,000 receivers or pulls. Rewrites the planner, the worker and the agent |
| B. One growing version everywhere | The chain's ID, and an ID in its append-only space | None for readers. Nodes delete runs of segments from one directory | After a restored catalog, new segments get the IDs of lost ones *under the same version ID*. A node would record a stale copy for a new segment, and a new pinned copy would displace the only copy of a lost one. Each rule about restores would need a second form |
| C. Layers for storage, B for readers (built) | As in B | The leader converts selections and holdings; a holder converts a pull's IDs | The same reuse of IDs reaches only what verifies its bytes |

In C a layer is exactly what a sealed version was: a manifest, a placement, a directory on each node, pinned copies, and a `Removal`. So tasks,
orphans, drains and restores kept their rules, and a lost layer keeps its own random ID. The planner needed 12 lines, to grow its tables. Pulls, relays,
the agent and the caches needed none, except to register under `get_catalog_id()`.

## How it works

- **A version** is a map from its file IDs, in name order, to the chain's (`cep-layout/src/chain`). It is a list of runs in pages of 16 to 64, and a child shares the
  pages that it does not change. A flat list would take a million runs for 1,000 insertions, and 20 million for a Zarr store with 20 variables.
- **The log and the snapshot** have a child's layer, the removed file IDs and its digest. The maps, the chain's placement and the unused segments are derived at load.
- **The digest** hashes the flat encoding, whose header has the file count, so it cannot be updated incrementally. The leader streams it once, and
  followers verify only the layer's digest.
- **A child's segments are not in file order.** Only streams and the output's index relied on that. `Positions` has the runs of segments in both orders.
- **Cells** have one size in a request. A root of 5 MB has cells of 16 KiB, which would be 2^33 cells at 120 TB. A size per layer would have changed
  the stored records of workers and each use of a cell. Instead the chain starts another numbering beyond 2^21 cells, with 2^18 or fewer. The shift is in the top
  bits of the version ID, so the planner and the caches see another version, and a holder masks the bits. That happens three or four times up to 120 TB.
- **`VersionInfo`** has its lineage behind a flag in the encoded cell shift, so the stored bindings, outputs and snapshots without a chain are unchanged.

## Removal

A segment is used while a sealed version has it, or the parent of an open one. That set is recomputed from the maps at each removal; there is no reference
count that could drift. A layer gets its `Removal` when its own name is removed and no segment is used.

The first design kept a layer whole while one segment was used. That fails for the main use: a model overwrites Zarr's metadata and deletes old steps, so
`cep drain` would find lost bytes that nobody can read, and never complete. Unused segments therefore leave batches, holdings and the status. Nodes drop their hashes, and
after a confirmed removal punch holes into pinned copies. A seal can also end the last use, if the parent was removed meanwhile. It has no confirmation, so
those pinned copies stay recorded until the next confirmed removal in the chain.

## Measurements

`cargo xtask bench chain`, without LTO, in tmpfs, on a machine with a load of 50 to 130. Each is one run.

| Case | Result |
|---|---|
| Publish and seal a million files | 26 s; 57 MB of log |
| Add one file to them, 1,000 times | 0.28 s at the median, 0.42 s at 99%, 0.49 s at most; 689 bytes of log each |
| The same with a parent of 4,000 files, on 8 reserved cores | 0.055 s, for the first and the last version |
| Memory after 1,000 versions | Followers 278 to 282 and 276 to 292 MB; leader 259 to 492 MB |
| `get` of one file, 1,000 and 4,000 files, twice each, from version 0 | 38, 28; 153, 123; 349, 358 ms |
| The same from version 1,000 | 33, 36; 140, 150; 361, 353 ms |
| 1,000 files of 100 kB in one layer against one layer each, median of 7: one file, all files, a stream | 12.3 and 12.8; 225 and 230; 384 and 397 ms |
| `cep scrub` of those | 0.07 and 1.7 s, since each layer is a task |

The difference between 0.055 and 0.28 s is the work in proportion to all files, above all the digest. It would take about 7 s for 30 million.

`cep replicate` of a child copies exactly its new bytes, but hashes all inherited copies, because a copy counts only if this run has hashed it. At 120 TB that rules out a
run for each step, hence `--skip-inherited`.

The chaos checker ran the `chains` episode, with a child as the tree of its random load, on 4 clusters for 2.5 to 4 minutes (seeds 40 and 59). It found no violation on a version of a chain. Seed 59 had two
false temporary reports on a version without a parent, 6 s after the tasks' agent had been killed.

## What remains

- The manifests of removed layers stay in the catalog until the chain ends, since they keep the numbering. A tombstone with three counts would do.
- The leader concatenates the chain's manifest again after each seal, on its own thread: a second copy without names. Tables in pieces would avoid both.
- After a restore that reuses segment IDs, a node's cache can keep the former record of a segment until its eviction. Its blocks then fail their proofs, and readers use the holder.
  The agent's cache compares roots.
- The status has a row for each layer, so the map and the lost ranges of a child omit what it inherits, and the maps of a chain show no waiting requests.
- A file that is published again unchanged is a new segment. Sharing it would make its old path the only one, which its owner may delete.
