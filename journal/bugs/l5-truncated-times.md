# Bug L5: a glob truncated fractions of seconds

**Found by.** The model tester `clients`, with `tests/faults/clients/several_files_truncate_times.py`.

**Cause.** The result had the type that xarray predicts from the first and last time, and later blocks were cast to it.

**Fix.** The result is promoted to the type of each block. No attempt failed.

**Cost.** One copy of the result if that happens.

**Test.** `test_later_block_may_need_a_finer_time_unit`.
