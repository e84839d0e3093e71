# ACC4, J7: a host with the shared `node.toml` could act for another host's node

**Found by** an audit of the documents' exceptions, which a model made.

**Symptom.** A node with another's ID and an empty directory replaced that node's registration, so its data became unavailable. Such a host could also answer the tasks of a seal.

**Cause.** A node belonged only to a credential's name, which all hosts with the default `node.toml` have.

**Fix.** Each data directory has a random secret, which the node sends first on every connection to a scheduler. The first registration stores its hash. Registrations, tasks, records of copies,
stages, heartbeats and absence lists then need it. Heartbeats had not even been checked against the name.

| Other option | Why not |
|---|---|
| Derive the node ID from the secret | Existing IDs are random, so the schedulers would still need to know which ones to check |
| Put the secret in `identity` | Publishers read that file, and may run as other users |
| Accept a node without its secret at the former address | A node states its address itself |

The first version did not sync existing files of the secret at the start, so a power loss after a restore with `cp -a` locked the node out. `drain_counts_unsynced_index.py` showed that.

**Cost.** A directory that has its `identity` and neither file of the secret, such as a backup from before the upgrade, [takes a new ID](earlier-backup-of-node-refused.md).

**Limits.** The first registration is trusted: after the upgrade, `cep forget-node` or a restore that predates it. A copy of the whole directory is the same node.

**Tests.** `shared_node_credential_replaces_other_node.py`, `secret_is_private_and_survives_the_loss_of_each_file_in_turn`, and `only_the_connection_with_its_secret_acts_for_a_node`.
