# The status and `--dry-run` counted copies that no reader could use

**Found by.** The model tester `replication`.

**Symptom.** After an interrupted replica, a refused record of pinned copies, or a reused version ID, `--dry-run` exited
with 0 and `cep get` with 3.

**Cause.** The status and the planner counted announcements, but readers ask the nodes in the placement. In the planner
this also kept workers from learning of the loss (bug 50).

**Fix.** Both count only the announced segments that are placed on the announcing node. A node withdraws the
announcement of a version that it releases. Log indexes no longer make version IDs collide, so
`released_version_counts_in_status.py` was replaced: it seals one open version differently before and after a restore.

**Cost.** The status makes one more pass over the placement of each version.

**Tests.** `announced_segments_outside_the_placement_are_not_copies`,
`cells_of_a_holder_outside_the_placement_are_lost`, the three scripts `*_counts_in_status.py`.
