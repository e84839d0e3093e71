# A node that lost its identity before it had bound a seal dropped its hashes

**Found by.** Suspected by a model developer while fixing bug 16, and reproduced by another.

**How it showed.** The drain of the only holder copied nothing and exited with 0.

**Cause.** The node asked for the segments that the catalog places on its new ID, bound none, and deleted its publications.

**Fix.** If the catalog places nothing on it, the node looks its files up by name, binds the segments that its parts match,
and records them. Failed publications are discarded first. A node that `--ignore-lost-parts` has left out thus becomes
a replica of its matching bytes.

**Test.** `node_without_a_placement_binds_only_the_segments_that_it_has`; `tests/faults/nodes/identity_loss_before_binding_drops_hashes.py`.
