# AC5: a seal missed a write that was running during the publication

**Found by.** The model tester `operator`. A publisher overtook one `pwrite` of 768 MiB on ext4, and the seal accepted the hashes of that torn content.

**Cause.** A write sets the timestamps at its start, so the fingerprint did not change afterwards.

**Fix.** Before it hashes, the publisher takes and releases a read lease, which Linux refuses while any process has the file open
for writing. It then stores an invalid fingerprint, so the file counts as changed. Only the owner may take a lease; for other
users, every file that has changed in the last minute counts as changed.

**Alternatives.** Neither was built. `lseek(SEEK_DATA)` would wait for a buffered write, but not for a direct or asynchronous one. Hashing
every recent file twice would [double the usual cost](../recent-fingerprints.md).

**Cost.** One more `open` per file. The seal and the monitor each read a file again that had a writer. For the duration of two system
calls, another process's `open` for writing waits, or fails if it has `O_NONBLOCK`.

**Test.** `fingerprint_is_not_trusted_if_its_file_was_open_for_writing`, `tests/faults/operator/seal_misses_write_in_progress.py`.
