# AE4, AE5 and AE7: times that could not be read or written

**Found by.** The model tester `check-python`. The first two follow from the fix of W4.

| Bug | Cause | Fix | Test in `tests/faults/python` |
|---|---|---|---|
| AE4: a Zarr 2 group whose time starts at 0 was refused | Its default fill value is 0 | That fill value of Zarr 2 masks no time | `zero_fill_value_refuses_first_time.py` |
| AE5: `to_netcdf` raises for a missing `noleap` time | xarray can encode no missing cftime value | Open. The error is better than the epoch that it wrote before | `masked_times_cannot_be_written.py`, expected to fail |
| AE7: fractional durations raised `ValueError` | xarray scales them in place, in a read-only buffer | Times get a writable copy | `durations_cannot_be_decoded.py` |

For AE5, NaN, `None`, the `NaT` of pandas and NumPy, and `numpy.ma.masked` were tried as the missing value, at the first and second index.
`to_netcdf` of xarray 2026.9 and 2026.12 raised `TypeError` for each. Leaving the variable undecoded would make its type depend on the selection.

The first fix of AE4 exempted 0 in every index and Zarr array, so a declared fill value read as the epoch again (AJ3 of the model tester
`check-repairs`, `declared_zero_fill_value_reads_as_epoch.py`). In Zarr 2, a declared 0 cannot be told from the default.
