# K18: times beyond 2262 in a subset (not a bug)

**Found by.** A model that reviewed 76973b8, from the code.

**Result.** A subset is `datetime64` while the whole variable is cftime. The instants are equal, and
`xarray.open_dataset(...).isel(...)` returns the same types for the local file.

**Test.** `test_times_beyond_2262`.
