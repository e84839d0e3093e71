# ACC5: the adoption of a lost list readmitted a reader

**Found by** a tester, which is a model, in the fix of [126](126-new-node-served-removed-reader.md).

**How it showed.** The owner removed bob between a restore and its `cep recover`. A node then offered an older list, and bob read again.

**Cause.** Revisions are ordered by epoch first. The backup was from an earlier epoch than the lost list, and so was the new command.

**Fix.** The leader keeps a field with an earlier epoch and a later time. [Rules by dataset name](../rules-by-name.md#restores) has the options.

**Test.** `credentials/adoption_readmits_reader_removed_before_recover.py` and `list_that_is_set_between_a_restore_and_its_new_epoch_beats_the_lost_one`.
