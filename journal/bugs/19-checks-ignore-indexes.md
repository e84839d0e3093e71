# Checks counted a copy whose index was damaged or absent on the disk

**Found by.** The model testers `replication` and `public`.

**Symptom.** `scrub`, `replicate` and `drain` exited with 0, and the copy was gone after a restart.

**Cause.** A check compared the bytes with the index in memory, and never read the file.

**Fix.** A check evicts and reads `N.segments` and `N.mirror`, and writes an unreadable one again from memory. If that
fails, the task fails and the copy does not count.

**Cost.** Each run of a command reads each index once. Tasks carry a random run ID, since one index can describe
hundreds of batches.

**Tests.** `drain_writes_the_lost_indexes_of_the_copies_that_it_counts`,
`each_run_restores_a_deleted_version_directory`, `drain_counts_copy_with_damaged_index.py`,
`drain_counts_copy_without_index.py`.
