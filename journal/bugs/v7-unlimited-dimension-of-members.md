# Bug V7: members could not be written as NetCDF-3

**Found by.** The model tester `check-python`, with `tests/faults/python/netcdf3_members_cannot_be_written.py`.

**Cause.** The fix of bug 82 kept `unlimited_dims`, which a new first dimension makes invalid for NetCDF-3.

**Fix.** A new `concat_dim` removes it. No attempt failed.

**Cost.** Such a result from NetCDF-4 files loses it too.

**Test.** `test_members_can_be_written_as_netcdf3`.
