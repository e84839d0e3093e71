# The documented recovery from `orphaned/` deleted the only copies

**Found by.** The model tester `replication`.

**Symptom.** If `versions/ID` existed, `mv orphaned/ID.RANDOM versions/ID` moved the directory into it, and the node
deleted both.

**Cause.** The procedure ignored an existing directory, and the node removed that of a lost version recursively.

**Fix.** No removal is recursive: a subdirectory moves to `orphaned/`. The manual step is gone as well. A node moves an
orphaned directory back when the catalog has exactly its version.

**Alternatives.** `mv -T` in the procedure would have failed safely, but would not have protected anybody who follows
the released text.

**Cost.** A node reads the indexes in `orphaned/` once after each start.

**Tests.** `removal_keeps_an_orphan_that_was_moved_into_the_directory`,
`two_versions_with_one_id_replace_each_other_without_loss`, `orphan_recovery_deletes_pinned_copies.py`.

Log indexes no longer make version IDs collide, so that script was replaced. It seals one open version differently
before and after a restore, and now also requires that the download succeeds.
