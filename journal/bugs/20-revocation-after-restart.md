# Restarted servers accepted a revoked credential

**Found by.** The model tester `publishing`. K35 had the part of the nodes.

**Symptom.** After a restart of all servers but one scheduler, a revoked reader finished its download.

**Cause.** Replicas enforced applied entries, and apply none without a leader. Nodes kept the list in memory.

**Fix.** A replica enforces the revocations of its whole log, of each entry that it receives, and of its peers. Nodes
store theirs, and take them from every replica.

**Cost.** A revocation that never commits can be in force on some servers. Its command has then failed.

**Tests.** `revocation_survives_restarts_without_a_leader`, `restarted_schedulers_accept_revoked_credential.py`.

**Regression.** At first, a read error on `revocations` prevented a node's start (`revocation_files_block_operation.py`,
by the model tester `check-raft`).
