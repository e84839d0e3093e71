# Bug 84: `read_array` refused masks with several axes, and 614,125 patterns

**Found by.** The model tester `python`, with `read_array_rejects_2d_mask.py` and
`irregular_lists_exceed_selection_limit.py`.

**Cause.** Each item of an index counted as one axis. Requests were divided only between reads, so one read could exceed
the 8 MiB of a selection.

**Fix.** A mask becomes one integer array per axis. `StoredArray` divides more than 100,000 patterns along its slowest
axis, for arrays and both NetCDF formats. No attempt failed.

**Cost.** A divided read is copied once more.

**Test.** `test_equals_numpy`, `test_patterns_that_exceed_one_request_are_divided`, and the differential test with a
limit of one pattern.
