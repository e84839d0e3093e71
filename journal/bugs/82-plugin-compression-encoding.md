# Bug 82: a result from a zstd or bzip2 file could not be written

**Found by.** The model tester `python`, with `tests/faults/python/zstd_result_cannot_be_written.py`.

**Cause.** h5netcdf puts `compression="unknown"` into the encoding.

**Fix.** The encoding keeps no filter but zlib. NetCDF-3 results also keep `unlimited_dims` now, without the dimensions
that the selection drops.

**Failed attempts.** Removing only `compression` worked with the engine `netcdf4`, but `h5netcdf` then failed on the
keys `zstd` and `complevel`.

**Cost.** Such a result is written uncompressed unless the caller sets an encoding.

**Test.** `test_result_can_be_written`.
