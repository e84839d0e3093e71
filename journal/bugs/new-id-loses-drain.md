# A drained node lost its drain when it took a new ID

**Found by** the model tester that reviewed the [new ID of a node without its secret](earlier-backup-of-node-refused.md).

**Symptom.** A drained node was restored from a backup of the previous release. It then accepted publications, although its drain had never been cancelled.

**Cause.** A drain reaches a new ID only through the policy file in the data directory, and the backup predated that file. Before nodes had secrets, the node kept its ID, and with it the drain.

**Fix.** The refusal of the secret carries the drain of the ID. The node stores it before it stores its new ID, and the leader adopts it as it does for a damaged `identity`.

**Test.** `upgrade_loses_drain_of_restored_node.py`.
