# Orphaned pinned copies do not return beside the same version

**Found by.** The model tester `check-nodes`, by reading.

**Symptom.** After two restores with a second seal of the same content between them, `cep get` exits with 3, although
the copies are in `orphaned/`.

**Cause.** A node moves an orphan back only if it serves nothing of that version.

**Fix.** Open. It needs a crash-safe merge of two directories, which was not tried. Nothing is deleted, and the copies
fail a drain.

**Tests.** `replication/orphan_beside_same_version_is_not_served.py`, expected to fail.
