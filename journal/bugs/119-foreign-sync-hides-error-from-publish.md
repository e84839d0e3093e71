# The `fsync` of another program hid a writeback error from `publish`

**Found by.** The model tester `leads`.

**Symptom.** `publish` and `seal` exited with 0, and the whole file was corrupt after a remount.

**Cause.** Linux returns a writeback error once, and keeps the pages as clean. Only the files of the failed syncs of cep itself were compared with the disk.

**Fix.** Every part that may have cached pages is hashed a second time with `O_DIRECT`. That made the records of failed syncs, in `incoming/` and in
`/dev/shm`, unnecessary. See [the comparison with the disk](../publication-reads-the-disk.md).

**Tests.** `foreign_fsync_hides_writeback_error_from_publish.py`, and the five earlier scripts on writeback errors in `publications/`.
