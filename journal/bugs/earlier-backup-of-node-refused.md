# A node that was restored from a backup of the previous release exited

**Found by** the model tester that reviewed the [nodes' secrets](acc4-shared-credential-replaces-node.md).

**Symptom.** The node exited with "permission denied" until `cep forget-node`. After that remedy, a restore of the schedulers made the healthy, running node exit again.

**Cause.** The directory had the node's ID, and not the secret that the schedulers had for it.

**Fix.** The refusal has its own error. The node then stores a new ID and executes itself again. As with a damaged `identity`, it records its sealed versions under that ID.

| Other option | Why not |
|---|---|
| Accept another secret while the node is dead | Any host could then take the ID of a stopped node, and lock it out |
| Exit after storing the new ID | Only a node with a supervisor would return |

**Cost.** The former ID stays in the status as dead until `cep forget-node`. Its open publications must be repeated. The first version also [lost a drain](new-id-loses-drain.md) that the backup lacked.

**Test.** `upgrade_refuses_earlier_backup_of_node.py`. `shared_node_credential_replaces_other_node.py` took the second node's exit as its evidence, and now checks who has the ID.
