# P5: an orphaned directory displaced a sealed publication

**Found by.** The model tester `operator`.

**How it showed.** After a restore of the schedulers, a moved file was published and sealed again. Its node was killed before
it had bound that seal, and never served the file.

**Cause.** A directory without bindings counted as another version's, so the stale orphan took its place.

**Fix.** The orphan is merged into a directory that has only publications, which are then bound as usual.

**Test.** `tests/faults/operator/orphan_displaces_sealed_publication.py`.
