# Bug W4: a missing time of a model calendar read as the epoch

**Found by.** The model tester `check-python`, with `masked_times_read_as_epoch.py`.

**Cause.** cftime has no missing value, and xarray's decoder returns the reference date for NaN, also for a local file.

**Fix.** `_times.py` finds the missing values among the stored ones, and puts NaN in their place. An index of cftime values
cannot have NaN, so that raises `ValueError`. No attempt failed.

**Cost.** The result differs from xarray's at those elements. A file with a missing time in its index needs `decode_times=False`.
An existing download of one still opens as it did.

**Test.** That script, and `python/tests/test_times.py`.
