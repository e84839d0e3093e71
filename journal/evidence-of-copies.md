# A copy counts only on evidence, by one rule

**Problem.** Testers, which are models, lost versions in eight ways that all ended in a deletion by repair or a drain with status 0 (bugs 106 to 114). Three pieces of code
decided what a copy is: `BatchCopies` for drains, replications and repair, and two sweeps of the status. Each had its own comparison of files. None knew about the files of
the node that was about to go, and the operator's intent existed only in the catalog.

## One function

`counting::select_counted_units` takes, for each node, the units that it has durably or the fact that it is leaving, and the files that have them. It is generic over the unit, because
the callers cannot share one: verified group keys, announced cells, or symbolic offsets of strided segments. Converting announcements to group keys would expand
the strides, which [counting-copies.md](counting-copies.md) avoids. Deficits, the choice of a target and the permission to delete all derive from its result (`replication/counted.rs`).

The status still counts a draining node's copy, since it is readable, and it has no hashes as evidence. It only selects repair's work.

## Storage that the node cannot identify

| Option | Why not, or the cost |
|---|---|
| Compare the file with the draining node's, by inode | Built, and needed for a local file that two nodes of one host publish. Not enough: sshfs and rclone invent inode numbers, and scratch space is another file |
| Count no NFS, Lustre or FUSE file at all | A cluster on a shared file system would have no copy in its status, and a target of 2 would store 3 |
| Count it, except as the reason to remove another copy | Chosen. A drain of a node on a shared file system now copies all its bytes, and needs a node with a local data directory or `--trust-volatile-storage` |

Nothing in a FUSE file tells where it comes from, so it has [a further rule](bugs/109-fuse-view-counts-as-copy.md) for `replicate` and the status.
A node reports the identity of its pinned file only when it is leaving, so a publication of another node's `N.data` counts beside it.

The draining node is asked for its files only if another node has reported a published file, and answers without touching those files, which may block.
While it runs and has not answered, no published file counts. My first plan applied that to a dead node too, which would have copied all its replicated bytes for a drain that must fail anyway.
That exemption was too wide: it also covered the removal of *another* node's copy, so [stopping a drained node](bugs/110-stopped-drained-node.md) let its file count again.
Now a dead or forgotten leaving holder excludes all published files from such a removal. The log has since gained [its file identities](bugs/110-status-counts-excluded-copies.md), for the counts that add copies. A removal keeps the stricter rule, since that record may be missing.
The cost: for the segments of such a holder, a drain copies bytes that other nodes publish, and repair keeps a surplus copy. That includes a forgotten node that was never drained, which the list of nodes does not distinguish.

## Drains

The node stores its drain, and shows it with each poll. The leader merges it before it hands out any task, so no report can precede it. A drain and a cancellation get a revision of
epoch and time, and the later one wins.

- *A set of cancelled drain IDs* needs no clock, but cannot cancel a drain that a restore has lost while the node is down.
- *Adopting cancellations from nodes* is possible, and left out: a restored drain only keeps bytes.
- *A field in `identity`* would vanish with the damage of bug 107. *A record of its own* needs a free block, and a full disk is a common reason to drain. So the record is a file's name.

A node whose disk is read-only cannot store it. The drain still succeeds, since failing disks must be drainable. Then only a restore can lose it, and repair deletes nothing after one until the target is set again.

## Restores

Tying a target to its epoch is not enough. The documented procedure starts the restored schedulers before `cep recover`, and repair begins after 6 s; a tester showed the deletion in that gap. So nodes
store the revision of the last `dataset set --copies`. One that the log does not know suspends the deletions of every dataset whose target is older. Comparing only with the log's latest revision
would miss the loss once any other dataset had been set, so the log keeps the last 1,024. Without `cep recover`, a target that no running node has seen stays undetected.

## The model test

`replication/model.rs` runs 500 seeds of 300 steps on the real state machine and the real decisions, and asserts against the true files. It takes under a second.
I disabled eight rules in turn, and it failed for each within 38 seeds. Its first version missed one of them, and needed 241 seeds for two others: it seldom gave two nodes of one host the same file.

## Wrong guesses

- A refused deletion deferred its *segments*, so with the rule on locations the scan would have offered the same remote copy for ever. It now defers that copy.
- Hosts were compared by IP address. A test with nodes on two loopback addresses then kept its surplus, so all loopback addresses are one host.
- Remembering the unreachable targets of a version for its next jobs would have moved all its copies out of a rack with one broken node. Jobs only share the number of failures.
