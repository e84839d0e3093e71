# AJ6: a lost publication from before an upgrade revives a draft

**Found by.** The model tester `check-repairs`. It is [AD1](ac6-ignored-loss-revives-part.md) across an upgrade.

**Cause.** A run of an earlier release has no layout. If it is lost and superseded, `list_possibly_replaced_sources` assumes that the earlier release has deleted it.

**Fix.** That exception now requires the superseding run to lack a layout too.

**Test.** `tests/faults/nodes/upgrade_revives_replaced_draft.py`.
