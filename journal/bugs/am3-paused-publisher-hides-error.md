# AM3: a paused publisher hid a failed writeback

**Found by.** The model tester `check-last`.

**Symptom.** A second publisher and the seal succeeded, and 40 MiB were corrupt. It is a variant of AC2.

**Cause.** A publisher skipped the locked records of running syncs, which may have consumed the error already.

**Fix.** Every record counts, so records have no locks. A node's sync of a changed file had no record at all, and a kill
during it left 36 MiB of a later seal corrupt. It now has one in `/dev/shm`.

**Cost.** If another sync of the same file outlasts a publisher's own sync and hashing, that publisher reads its parts
once more, from the disk. Not timed.

**Records that remain.** Each failed or killed sync leaves one record until the next reboot: at most ten bytes per file,
and at least one page. None is removed earlier, because a later publisher compares only its own parts of a file.

**Tests.** `operator/paused_publisher_hides_writeback_error.py`, `operator/killed_node_hides_writeback_error.py`.
