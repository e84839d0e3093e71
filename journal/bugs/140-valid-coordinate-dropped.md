# 140: a selection omitted a valid coordinate value

**Found by** a tester (a model).

**How it showed.** A slice lacked 89.5 degrees when each file declared its own `valid_max`, and lacked the lowest value of a coordinate that was packed into 32 bits.

**Cause.** A single value far outside the first file's valid range counted as a fill value. Packed values were compared with NetCDF's default by a relative tolerance,
which covers 2,147 integers.

**Fix.** A valid range excludes no value. It only makes a slice of an unsorted coordinate ambiguous, and only if all files declare the same. The default fill value of
integers must match exactly, and does not apply beside a `_FillValue`.

**Tests.** `test_varying_files.py`, `test_coordinates.py`, `valid_range_of_first_file_hides_last_value.py` and `packed_coordinate_loses_extreme_value.py`.
