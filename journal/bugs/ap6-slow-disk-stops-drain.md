# AP6 and AP7: a slow or failing disk could not be drained

**Found by.** The model tester `operator`.

**Symptom.** With one sector whose reads fail after 7 s, a drain reported 46 of 48 MiB as lost. From an intact disk of 600 kB/s
it reported 30 of 32 MiB.

**Cause.** A read of over 5 s makes its file count as blocked. The target took that reply as final for the rest of the file.

**Fix.** If no other source has a group, the target repeats its pull. It stops once none of that holder's blocked segments has
recovered for 60 s. All tasks of a node share that time, so many batches on a blocked disk do not multiply it. The bad sector
also needed the fix of AP8. The first drain now lacks only 16 KiB, and the second succeeds.

**Cost.** The drain of a file that stays blocked exits with 3 after 80 s.

**Tests.** `only_the_recovery_of_a_blocked_segment_restarts_the_timeout`, `replication/slow_read_error_stops_drain.py`,
`replication/slow_source_disk_fails_drain.py`.
