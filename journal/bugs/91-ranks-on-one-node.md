# Bug 91: a rank replaced the file of another rank

## Problem

Two ranks published one file name with different bytes. On two nodes the seal failed. On one node, the rule "a part replaces what it covers" took the second rank for a
correction of the first: all three commands exited with 0, and the version lacked rank 0's bytes.

## Options

| Option | Result |
|---|---|
| Refuse the second publication | Its status would depend on the order and on the node. Two ranks that both rerun with new bytes would each be refused by the other's old publication |
| Let equal bytes replace each other, and keep only conflicts | The cuts, and so the digest, would differ from those on two nodes. If rank 1 later publishes other bytes, rank 0's part is already gone |
| Keep the parts of different ranks, and let the seal compare them (chosen) | No new comparison: the seal already handles overlapping parts of one node. The status and the digest equal those on two nodes |

The stored publication has no field for `--part`, but its description has ended with ` as part I/N` since that option exists. Parsing it keeps the format, and covers the open versions of earlier releases.

## Publications without `--part`

The manual says that a publisher with several publications numbers only its last one, so an unnumbered one may be any rank's. Treating "no part" as one more rank
was the first idea. It still lets two ranks displace each other through their unnumbered publications, and it refuses a correction without `--part` on a node with one rank, which worked before.
So a node with at most one index keeps the former rules. On a node with several, an unnumbered publication replaces only the same path.

The cost: when a second index arrives, parts that an unnumbered publication had replaced are current again, and the seal fails if they differ. Ranks that pass no `--part` at all cannot be told apart.

`crates/cep/tests/cluster/ranks.rs` runs random histories on one node and on two, and compares status and digest.
