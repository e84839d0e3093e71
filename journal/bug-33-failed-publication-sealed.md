# Bugs 33 and K14: a failed publication was sealed, and a killed one went unnoticed

**Found by.** The model tester `publishing`, with `tests/faults/publishing/failed_publication_is_sealed.py`. K14 is from
the review of 76973b8.

**Cause.** The log entry was the commit point, and it can commit after its caller has timed out. Before that entry,
nothing recorded that a publisher existed.

**Fix.** The publisher locks a marker in `incoming/`, and the log records its start. After the acknowledgement it writes
"confirmed" and syncs, which is the commit point; after an error it writes "withdrawn". The seal discards failed runs,
and falls back to the earlier ones. It starts over while a recorded run still holds its lock, so no outcome changes
after a seal has read it. A run without an outcome fails the seal, unless `--part` or the expected totals check the
completeness. SIGTERM and SIGINT exit with 4 and leave no outcome. A failed write to stdout after the confirmation is
only a warning.

**Alternatives.** A withdrawal alone misses killed publishers, and needs its own lock against the seal. A confirmation
in the log has the same ambiguous timeout. Waiting for a running publisher inside the seal would deadlock with its
repeated call.

**Cost.** Two more log entries and one more fsync for each publication, and a new field in the scheduler's state. A seal
still cannot know of a publisher that is killed before it has listed 32 files and reached a leader.

**Test.** The cluster tests in `failed_publications.rs`, and `last_run_that_was_not_withdrawn_decides_about_its_source`
in `cep-core`.
