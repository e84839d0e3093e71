# A backup from before the seal made nodes delete their hashes

**Found by.** The model tester `scheduler`.

**Symptom.** After that backup and then a later one were restored, `cep get` exited with 3 for an intact file on a live
node.

**Cause.** A node took a sealed version that the catalog listed as open for a lost one, and deleted a lost version
without pinned copies.

**Fix.** The files stay until a publication needs their ID. They then move to `orphaned/`, and return if the catalog has
the version again (bugs 11 and 12).

**Cost.** To seal from the earlier backup, the files must still be published again: the seal has replaced the
publications on the node.

**Tests.** `backup_from_before_the_seal_deletes_no_hashes_even_after_a_removal`,
`restore_before_seal_deletes_hashes.py`.
