# A drain failed after a removal that the node had missed, or on a full disk

**Found by.** A tester, which is a model.

**Symptom.** A node was down during `cep rm --delete-pinned-copies` of a parent, and a plain `cep rm` of its child. It moved the copies to `orphaned/`, and
its drain exited with 1. So did the drain of a node whose full disk could not take a smaller index after a removal.

**Cause.** The removal of a layer discarded its freed segments, and kept only whether the last command was confirmed. A drain failed on every error of
its reconciliation.

**Fix.** An unconfirmed removal keeps the freed segments, and the node deletes those before it looks for other pinned copies. A drain ignores a failure
to delete files that no version uses. It still fails if it cannot move unconfirmed copies to `orphaned/`.

**Tests.** `confirmed_deletion_orphans_pinned_copies.py`, `full_disk_blocks_drain_after_removal.py`.
