# Retired nodes that booted once more made repair delete every other copy

**Found by.** A tester, which is a model.

**Symptom.** Two holders were drained, stopped and forgotten. They ran again for 15 s, repair deleted both pinned copies, and the version was lost
with them.

**Cause.** `forget-node` ended the drain, so the nodes registered as healthy witnesses.

**Fix.** The catalog keeps the drain of a forgotten node, and the node stores it too. `drain --cancel` takes the ID of a forgotten node. Entries of
earlier logs still end the drain. See [the design](../evidence-of-copies.md).

**Tests.** `forgotten_nodes_make_repair_delete_last_copies.py`, `drain_outlasts_a_removal_a_new_id_and_a_restore_until_it_is_cancelled`, and the
model test.
