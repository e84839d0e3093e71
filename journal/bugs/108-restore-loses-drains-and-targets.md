# After a restore, repair deleted copies by the restored drains and targets

**Found by.** A tester, which is a model.

**Symptom.** Within 15 s of a restore, repair deleted the only copy outside two drained nodes. A second tester showed a deletion by a restored lower
target, before `cep recover`.

**Cause.** Repair trusted the restored state 6 s after the election.

**Fix.** Nodes bring their drains back. Repair deletes nothing under a target from an earlier epoch, or from before a target that a node knows and
the log lacks. See [the design](../evidence-of-copies.md).

**Tests.** `restore_makes_repair_delete_copy_of_drains.py`, `restore_makes_repair_delete_copy_of_higher_target.py`, and the model test.
