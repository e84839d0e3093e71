# AC9: a read-only data directory hid an intact segment

**Found by.** The model tester `operator`. With one damaged byte in `N.trees`, a scrub retired the whole segment, and a drain exited with 3.

**Cause.** Proofs came only from the tree file, so a rebuild that could not write it retired every group.

**Fix.** The node then serves the rebuilt hashes from memory. Each later check tries to write them again.

**Cost.** Up to 192 MiB, which suffice for 32 GiB of such segments. Further ones are retired as before.

**Test.** `segment_is_served_although_its_rebuilt_hashes_cannot_be_written`, `tests/faults/operator/read_only_directory_hides_intact_segment.py`.
