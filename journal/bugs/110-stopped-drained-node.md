# A stopped drained node's file counted through another node

**Found by.** The model tester `storage`, in the fix of bug 110.

**Symptom.** Two nodes of one host published one file, and one was drained and stopped. Repair then deleted the only other copy, and the version was lost with the file.

**Cause.** Published files were excluded only while a leaving holder that had not listed its files was alive. A dead one cannot list them, and a forgotten one was skipped.

**Fix.** Such a holder excludes all published files from each deletion, and from the drain of any other node. [The design](../evidence-of-copies.md) has the cost.

**Tests.** `stopped_drained_node_makes_repair_delete_last_copy.py`, `published_file_justifies_no_removal_while_a_leaving_holder_is_unlisted`.
