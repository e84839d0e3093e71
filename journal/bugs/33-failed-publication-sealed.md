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
seal still cannot know of a publisher that is killed before it has reached a leader.

**Test.** The cluster tests in `failed_publications.rs`, and `last_run_that_was_not_withdrawn_decides_about_its_source`
in `cep-core`.

## A publisher that dies early

A directory with `--selection` was recorded only after its whole scan, because its description has a digest of the selected
extents. These follow from the selection alone, so it is now recorded after 32 listed files, like any other
(`large_directory_with_a_selection_is_described_before_its_scan_ends`).

No fix is possible for a publisher that dies before its first message to a leader. The schedulers cannot tell it from one
that never started. Only `--part` and the expected totals reveal either.

## A publisher that dies together with its node

**Cause.** A node confirmed every marker without an outcome that it found at its start, also one that a power loss had
emptied. An old copy of the directory has the same marker for a publisher that has succeeded since.

**Fix.** No rule can tell those two apart, so the seal decides neither way. It exits with 2 until the path is published
again, also with `--expect-files`, as it does for a copy from a moment earlier. The cleanup of markers keeps such parts, since
they may have been sealed. A publisher now syncs its confirmation before it removes the marker, so a power loss after
status 0 never leads to that refusal. It fails if it cannot do both.

**What cannot be fixed.** The commit and the exit are two system calls. A SIGKILL between them, or one together with the
node during that sync, seals a complete publication whose status nobody saw. The opposite order would drop acknowledged ones.
That breaks no promise. Such a publisher has reported no failure (P4), its files and hashes are durable and recorded (P1), and the
state equals that of a publisher that is killed within its `exit(0)`. The model test `publication_model` includes that case.

**Failed attempt.** A sync can fail although the confirmation is on the disk. Under a load with file system shutdowns, 3 of 77
versions had a publication that had exited with 1. Such a publisher now also removes its run from the log, with a new
command (`failed_confirmation_is_sealed.py`). If no leader answers either, it warns that a seal may include it.

**Cost.** One fdatasync per publication, not timed. A copy of a node's directory from the moment between the adoption and the
confirmation now needs a new `publish` before the seal. The test of that case expected a seal, and now expects the refusal.
That holds even if another path has replaced its parts since; `--ignore-lost-parts` leaves it out.
The start removes no marker any more, so `marker_error_drops_acknowledged_publication.py` now also fails its `open`.

**Test.** `publisher_killed_with_node_is_sealed.py`, `seal_has_exactly_the_confirmed_publications_of_random_histories`,
and the cluster tests `old_disk_from_just_before_a_confirmation_*`.
