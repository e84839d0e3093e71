# The upgrade overwrote a user's file in a node's data directory

**Found by** the model tester that reviewed the [nodes' secrets](acc4-shared-credential-replaces-node.md).

**Symptom.** A user's `secret/value` was replaced, and a user's file `secret` kept the node from starting.

**Cause.** A common name became reserved. Only a directory that no node has used is checked for files with reserved names.

**Fix.** The directory is called `identity.secret`. No release has used the former name.

**Test.** `upgrade_changes_user_file_named_secret.py`.
