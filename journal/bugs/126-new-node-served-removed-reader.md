# 126: after a restore, a new node served a removed reader

**Found by** a tester, which is a model.

**How it showed.** The excluded credential listed the file names, and downloaded from a node that had joined after the restore.

**Cause.** A later list stayed on the servers that had seen it. Nothing brought it back to the log.

**Fix.** Every peer compares a leader's table with its own, and offers the signed grants that it lacks. The leader verifies the signatures, and commits the
later fields. See [Rules by dataset name](../rules-by-name.md).

**Test.** `credentials/new_node_serves_removed_reader_after_restore.py` and `holder_keeps_the_restrictions_that_a_restore_has_lost`.
