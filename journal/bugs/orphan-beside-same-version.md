# Orphaned pinned copies did not return beside the same version

**Found by.** The model tester `check-nodes`, by reading.

**Symptom.** After two restores with a second seal of the same content between them, `cep get` exited with 3, although
the copies were in `orphaned/`.

**Cause.** A node moved an orphan back only if it served nothing of that version.

**Fix.** The node merges the directories. Each binding gets a new number, a hard link to its bytes and a copy of its
hashes, and leaves the orphan after its index is durable. An unverified copy now always stays beside the others, and
merged copies count as unverified. The special case that restored orphans before a first binding is gone.

**Alternatives.** With their own flag, merged copies would displace and delete the served ones, although the orphan may
have rotted. A rename of the bytes leaves an index without them after a crash.

**Cost.** The node hashes the merged copies once, and can keep two copies of a segment. On a file system without hard
links the merge fails, and the copies stay in `orphaned/`.

**Tests.** `merged_orphan_and_served_copy_complete_each_other`, `failed_merge_keeps_the_orphan_and_is_repeated`,
`replication/orphan_beside_same_version_is_not_served.py`.
