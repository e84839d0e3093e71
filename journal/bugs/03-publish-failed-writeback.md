# Bug 3 in `publish`: a rerun trusted pages that never reached the disk

**Found by.** The search for the mistake of bug 3 elsewhere. On e2b03d5, `publish` failed on a full thin volume, and its
rerun exited with 0 for a file that the disk did not have.

**Cause.** Linux reports a failed writeback until one sync has returned it, and keeps the pages as clean. For `syncfs`,
that can be the call of any process.

**Fix.** A publisher lists its inodes in `incoming/` before its sync, and removes the list after a success. Later
publishers compare the listed files with the disk, by direct reads. After `syncfs`, `sync_file_range` collects the error
of each file.

**Alternatives.** Evicting the pages would publish whatever the disk has. Direct reads in every run would make each MPI
rank read the whole span of its tile from the disk.

**Cost.** One more `open` for each file of a large directory. An error that another program has taken with `fsync`
remains that program's to report.

**Test.** `tests/faults/publishing/publish_trusts_failed_writeback.py`.
