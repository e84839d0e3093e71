# AP2: an interrupted drain needs the space of a segment twice (open)

**Found by.** The model tester `operator`.

**Symptom.** The source of 64 MiB restarted during a drain to a disk of 100 MiB. The drain and its rerun exited with 1 for lack of space.

**Cause.** The target keeps the incomplete copy of the segment, which has at most 1 GiB, until a complete one replaces it.

**Fix.** None was built. To discard the incomplete copy would lose the only one if the source never returns. To pull only
the missing groups would leave the segment in two fragments for good, and damaged copies would need the other rule.

**Test.** `replication/interrupted_drain_exhausts_target.py`, expected to fail.
