# P9: a file that had grown since its publication was sealed without its tail

**Found by.** The model tester `operator`. The name then refused the complete file for good.

**Cause.** The seal compared only the bytes of a part, so appended ones were a change outside it.

**Fix.** The seal exits with 2 if a file has grown that ended where the version's file ends. With a larger `--file-size`,
it may still grow, since a missing part is then a gap.

**Test.** `seal_refuses_a_grown_file_unless_its_size_was_announced`; `tests/faults/operator/seal_truncates_grown_file.py`.
