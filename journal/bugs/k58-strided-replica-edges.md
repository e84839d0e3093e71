# K58: a strided replica was served only up to 16 MiB of edges

**Found by.** A documented limit. `publish` exited with 0 and a warning, and after the loss of the original, `get` exited with 3.

**Cause.** A proof needs the other bytes of each 16 KiB group. The node kept those groups in its index, and so in memory.

**Fix.** The edges of a segment go into the binding's sparse file `N.edges` if they exceed 32 KiB, or the 16 MiB of the
index. Checks and `scrub` read them there. Without space, `publish` exits with 1 and changes nothing. The index has the
same encoding: a fragment without bytes has its position in that file in place of their offsets.

**Alternatives.** Storing only partial leaves and sibling hashes is small, but the planner, the loss reports, `scrub` and
`drain` would all have to track availability by leaf. Refusing such replicas would break the promise of any boundaries.

**Failed attempt.** At first every read opened `N.edges`, so its loss hid the whole groups too. The model tester `check-nodes`
found that (M6, `lost_edge_file_hides_published_groups.py`).

**Cost.** A tile with short rows touches every group, so its replica takes as much disk space as its segments. The node
already pulled all those bytes before. A replica that got the warning must be published again.

**Test.** `strided_replica_is_partly_unserved.py`, `edge_file_loses_exactly_its_damaged_groups_and_is_removed_with_its_binding`,
and `strided_replica_with_many_edges_is_served_without_the_original`, which replaces the test of the warning.
