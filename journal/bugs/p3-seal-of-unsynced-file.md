# P3: a seal accepted a rewritten file from the page cache

**Found by.** The model tester `operator`.

**How it showed.** A file was created again with the same bytes between `publish` and `seal`. The seal exited with 0, and
after a power loss the file was empty.

**Cause.** Only the publisher synced the file. The seal hashed a changed one again, but did not sync it.

**Fix.** The seal and the check of a replica sync a changed file and its directory, as `scrub` does. They then evict its
pages, so that a repeated seal after a failed sync reads the disk.

**Cost.** Parts of a file that other ranks have written to since are read from the disk. After a `chmod -R` of 20,000 files,
the model tester `check-nodes` measured a seal of 12.5 s in place of 0.45 s.

**Test.** `tests/faults/operator/seal_trusts_unsynced_rewritten_file.py`.
