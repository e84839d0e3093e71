# A lost child hid the files of a sealed version

**Found by.** The model tester `operator`. A later tester of the same name found the case of the root.

**Symptom.** After a restore, a node that started without a leader served a lost child in place of the sealed one with the same segment IDs. If the restore had
reopened the root, and that was sealed with more segments, the lost child hid those for good.

**Cause.** Which of two overlapping layers the catalog has was known only in memory, and a root displaced no layer.

**Fix.** A layer that the catalog confirms moves the overlapping ones to `orphaned/`, from which they return if the catalog has them again. A marker file would
have needed a new format and its own recovery.

**Tests.** `lost_child_hides_sealed_files_after_node_restart.py`, `lost_child_hides_files_of_resealed_root.py`.
