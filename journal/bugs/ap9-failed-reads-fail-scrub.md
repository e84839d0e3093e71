# AP9: many slow read errors failed a whole scrub

**Found by.** The model tester `operator`.

**Symptom.** With 1 MiB of slowly failing reads, a scrub called the node blocked and all 16 MiB unavailable.

**Cause.** Only successful reads restarted `--disk-timeout`.

**Fix.** Every read that returns does.

**Cost.** A scrub of such a disk lasts until it has tried every group.

**Test.** `replication/slow_read_errors_fail_whole_scrub.py`.
