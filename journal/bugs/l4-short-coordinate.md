# Bug L4: records beyond a short coordinate were dropped

**Found by.** The model tester `clients`, with `tests/faults/clients/unlimited_dimension_drops_records.py`.

**Cause.** h5netcdf takes the length of an unlimited dimension from a coordinate with several axes. netCDF-C takes that
of the longest variable.

**Fix.** A dimension has the largest length among the group's variables. No attempt failed, and no further byte is read.

**Test.** `test_short_character_coordinate_drops_no_record`.
