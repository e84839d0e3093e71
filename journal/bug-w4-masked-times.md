# Bug W4: a missing time of a model calendar reads as the epoch (open)

**Found by.** The model tester `check-python`, with `masked_times_read_as_epoch.py`.

**Cause.** cftime has no missing value, and xarray's decoder returns the reference date for NaN, also for a local file.

**Fix.** None was attempted. `read_dataset` promises the result of xarray, which a missing value or an error would break.
`decode_times=False` keeps the NaN.

**Cost.** None.

**Test.** That script is expected to fail.
