# Publication and seal

Figures are from a 32-core virtual machine under heavy unrelated load, with
`cargo xtask bench publish`. Each before-and-after pair is one run of each.

## Who hashes, and who checks the role

`cep publish` has the publisher's credential, but the node owns the data directory.

| Option | Assessment |
|---|---|
| The publisher sends a path to the node over a local socket | Not built. It needs a second protocol with its own authentication, and hashing would compete with serving |
| The publisher writes into the version's directory | Not built. Nothing would check the role, or order the write against a seal |
| **The publisher hashes into `incoming/`, and the leader tells the node to adopt the result** | One place checks roles and orders publications against seals. The node copies the hashes (0.2% of the data), so the two may be different users and a repetition is harmless |

Nodes fetch their tasks by long polling through ordinary calls. A task stays pending until its
result arrives, and polling continues during a task, so the leader can tell a node that is hashing a
changed terabyte from a dead one without a timeout on the work.

## An old disk before the seal

The first plan kept only the set of publishing nodes in the log. A node that returns with an old
disk would then list fewer files, and the seal would succeed without them: a whole missing file
leaves no gap. Recording each node's last publication does not help either, since a later
publication hides the loss. The log now has the latest publication ID per node and source, and the
seal requires them all. That costs a second small entry per publication.

## One tree per segment

The first plan was to keep each part's tree and add the few nodes at its cuts. That holds only if a
segment is a part clipped to a range. A whole-file replica of strided tiles breaks it: every group
is cut. So a publication stores only group hashes, and after the seal the node writes one tree per
segment, copying the uncut groups. Serving, checking and repair then know only one shape. Sealing
4 GiB takes 0.1 s.

The first tree layout was one array per level over the segment's bounds, with file holes. The guess
that holes are free was wrong: each of 400 tiles spans the whole variable, so the trees were tens of
thousands of scattered pages, and the profile showed the seal waiting for `fsync`. Arrays now skip
runs of 32 or more missing nodes. Exact packing would need an index entry per run in memory.

| Seal of 400 tiles, 2 million runs, on 16 nodes | Arrays with holes | Packed arrays |
|---|---|---|
| Tiles only | 3.5 s (4.5 s in another run) | 0.34 s |
| With a whole-file replica | 11.3 s | 2.6 s |

## One million files

| One node, 1 million files | First version | After |
|---|---|---|
| Slowest concurrent `cep ls` | 686 ms | 21 ms |
| Peak memory of the node | 2.07 GB | 1.27 GB |
| Seal | 18.2 s | 8.7 s |

- The stall was the commit entry decoding the manifest under the state machine's lock. The leader
  now offers the value that it has just encoded. Followers still decode; they serve no session.
- The memory went to maps with a vector per file, now sorted flat vectors.
- Both changes were measured together, and the load differed, so the seal time is not attributable.

## Changed files

A changed fingerprint (size, inode, `mtime`, `ctime`) is a reason to hash again, never to fail: MPI
ranks write into a shared file after others have published their parts of it. The price is that such
a part is hashed up to three times: at publication, at the seal, and once by the monitor.

A check trusts only the sealed root. If data and hashes are both damaged, it descends from the root
and takes, for each pair of children, whichever of the stored and the recomputed hashes yield the
trusted parent. Damage then spreads beyond a group only if that group's own hash is lost as well.

## Replicas of a fraction of a segment

They were refused at first: without the rest of the segment, the node can neither compare the bytes
with the root nor prove them. [audit.md](audit.md) describes how they work now.

## Serving

Runs up to 16 KiB apart are read with one call. For strided blocks the profile is flat: hashing the
unrequested leaves of each touched group and copying from the page cache take about a fifth each.
Storing lower levels would remove the hashing, but every level doubles the stored hashes; not tried.

## Numbered parts

A version with one absent rank had no gap, because that rank's files were unknown. `--expect-files`
finds this only if the user knows the number of chunks, whereas every rank knows its own number.

| Where to keep `--part INDEX/COUNT` | Assessment |
|---|---|
| In the node's publication | Not built. A node that is lost takes the knowledge of its part with it |
| Only as a set of indexes per version | Not built. `--ignore-lost-parts` could not tell which indexes it leaves out |
| **With each publication in the catalog** | The seal checks it before it asks any node, and again for the publications that survive. It needs format version 2 of the snapshot |

The number is also part of the source's description. Otherwise two tasks that use one scratch path
in turn would replace each other's files while both indexes counted.

Raising the scheduler's format version broke a node's detection of a scheduler's data directory,
which had relied on both formats having the number 1.
