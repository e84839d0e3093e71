# A draining node never recorded its pinned copies again

**Found by.** The model testers `replication` and `scheduler`.

**Symptom.** After a restore, the drain of a node with the only copies exited with 0 and copied nothing.

**Cause.** The log refused every new segment of a draining node, so that one listing would be complete. The node dropped
that error.

**Fix.** The new log command `RecordCopies` is accepted from a draining node, and the drain lists again at its end (bug
16). No other drain counts those copies, since it reads the draining state after its last report. The old command keeps
its meaning, so that old logs replay as before.

**Cost.** A download that is running when the drain of its target starts is now recorded.

**Tests.** `draining_node_records_the_pinned_copies_and_replicas_that_a_backup_lacks`,
`drain_ignores_unrecorded_pinned_copies.py`, `restored_drain_hides_pinned_copies.py`.
