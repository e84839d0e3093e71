# 133: a client continued with other content under the same name

**Found by** a tester (a model).

**How it showed.** After a restore and a new seal of a lost name, an open dataset decoded the new bytes at the old offsets. A running process mixed new
chunks with fill values for the chunks that had been absent.

**Cause.** The cache of locations was keyed by name and path. A stale location was replaced by whatever the name meant then, and an absence was never looked up again.

**Fix.** The first lookup binds the name to its digest, a new epoch makes the client ask for each cached version, and copies inherit the digest.
See [the decision](../python-identity-and-values.md).

**Tests.** `open_dataset_reads_other_version_after_restore.py`, `running_client_reads_fill_values_after_restore.py`,
`copy_of_open_file_reads_other_version_after_restore.py`, and `test_block_cache_refuses_blocks_of_other_content`.
