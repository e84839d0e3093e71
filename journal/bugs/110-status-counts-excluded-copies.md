# The status and repair counted copies that no drain counts

**Found by.** The model tester `storage`, as the rest of two finds and a lead.

**Symptom.** A version stayed one real copy below its target, and the status showed no deficit, in three cases: another node published the file of a drained node that was down;
the same while that node ran, after an interrupted drain; and an in-place replica of bytes that `--appendable` had copied.

**Cause.** The status and repair's scan count announcements. A dead node announces no files, the scan left out the announcements of a draining one, and neither knew the preserved segments.

**Fix.** A draining node logs the identities of its published files (`RecordDrainedFiles`), as the first step of a drain and whenever it learns of one. They stay until the drain is cancelled or the layer
is removed. `CopyExclusions` has those and the preserved segments, and both the announcements and the reports of checks pass through it.

| Other option | Why not |
|---|---|
| Count no published file of a segment whose drained holder is down | Every drain of an ordinary replica would cost one more copy, for good |
| Log only the copies that the drain has found to be the same file | It misses a node that publishes the file later |

**Cost.** A drain has one more log entry for each layer and 16,384 published segments, with about 7 bytes for each file.

**Limit.** A node that has not run since its drain began, or since the upgrade, has no record. Its file still counts on another node, except for a drain or deletion
(`shared_file_of_node_drained_while_down_counts.py`, an expected failure). Only that node knows its files, so the alternative is the first option above.

**Tests.** `shared_file_of_stopped_drained_node_counts.py`, `interrupted_drain_leaves_shared_file_uncopied.py`, `earlier_replica_of_appendable_counts.py`.
