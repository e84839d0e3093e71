# Bugs V1 and V4: `concat_dim` still gave two steps one index

**Found by.** The model tester `check-python`, with `tests/faults/python/concat_dim_folds_lagged_files.py`. The third of
four lagged forecasts was returned as the first. `equal_values_merge_files.py` shows months with an equal common
variable.

**Cause.** The fix of bug 25 compared a file only with those at the index under test, so it could precede an earlier
file. It ignored scalar coordinates.

**Fix.** A file precedes an overlapping earlier one only if its series has agreed with another file. If one file has all
variables of the other, their scalar coordinates are compared too. No attempt failed.

**Cost.** The read of those scalars.

**Test.** `test_lagged_members_keep_their_order` and `test_scalar_coordinate_separates_equal_values`.
