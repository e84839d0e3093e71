# The recheck of a drain missed a failed data directory (M1) and a rewritten file (M2)

**Found by.** The model tester `check-nodes`, in the fix of [P8](p8-drain-counts-failed-disk.md).

**Symptom.** The drain exited with 0. `cep get` then exited with 3, in M2 after a power loss.

**Cause.** The recheck read only the first segment, and one of a single group has no stored hashes. It also trusted a
fingerprint that the monitor had accepted from the page cache.

**Fix.** Every copy task reads the start of each index from the disk, and writes the index again if that fails. The
recheck syncs changed files.

**Alternatives.** With the test of the index only in the recheck, the following check would succeed, and the job would
repeat both without end.

**Cost.** One disk read for each task and binding.

**Tests.** `nodes/recheck_misses_fault_behind_first_file.py`, for M2 with `VARIANT=rewrite`.
