# Bugs 33 and K14: a failed publication was sealed, and a killed one went unnoticed

**Found by.** The model tester `publishing`, with `tests/faults/publishing/failed_publication_is_sealed.py`. K14 is from
the review of 76973b8.

**Cause.** The log entry was the commit point, and it can commit after its caller has timed out. Before that entry,
nothing recorded that a publisher existed.

**Fix.** The publisher locks a marker in `incoming/`, and the log records its start. After the acknowledgement it
removes the marker. After an error, SIGTERM or SIGINT it syncs that failure into it. The node does that for a killed
publisher, unless it finds the marker at its start. The seal discards failed runs, and falls back to the earlier ones.
It starts over while a recorded run still holds its lock, so no outcome changes after a seal has read it. A run that was
interrupted, or has no recorded hashes and no error, fails the seal unless its own `--part` or the expected totals are
checked. A failed write to stdout after the confirmation is only a warning.

**Alternatives.** The first fix also discarded a recorded run whose publisher was killed. The model tester `check-nodes`
showed that an old copy of the data directory looks the same, so an acknowledged publication was dropped. The second fix
sealed all such runs, and that tester then had one replace an acknowledged publication. It also showed that any `--part`
in the version hid a killed publisher without one. A confirmation in the log would have the same ambiguous timeout.
Waiting for a running publisher inside the seal would deadlock with its repeated call.

**Cost.** Two more log entries for each publication, four from 32 files on, and a new field in the scheduler's state. A
seal still cannot know of a publisher that is killed before it has reached a leader. One that dies together with its
node is sealed if the log has its hashes.

**Test.** The cluster tests in `failed_publications.rs`, and `last_run_that_was_not_withdrawn_decides_about_its_source`
in `cep-core`.

**Open.** `tests/faults/publishing/publisher_killed_with_node_is_sealed.py` is expected to fail. Refusing that seal would
need a synced confirmation, and would also refuse acknowledged publications on an old disk.
