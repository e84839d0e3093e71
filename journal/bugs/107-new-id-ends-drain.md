# A drained node with a new ID made repair delete the last other copy

**Found by.** A tester, which is a model.

**Symptom.** A drained node restarted with a damaged `identity`. Repair counted its files and deleted the only other copy.

**Cause.** Only the catalog had the drain, by node ID.

**Fix.** The node stores its drain apart from its identity. The leader adopts it under the new ID before that node gets a task. See [the
design](../evidence-of-copies.md).

**Tests.** `new_identity_of_drained_node_makes_repair_delete_last_copy.py`, and those of bug 106.
