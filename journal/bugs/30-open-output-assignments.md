# Bug 30: `open_output` discarded assignments

**Found by.** The model tester `python`, with `tests/faults/python/open_output_discards_assignments.py`.

**Cause.** Each access to `values` loaded a new array.

**Fix.** The variables have the two wrappers that `xarray.open_dataset` adds. No attempt failed.

**Cost.** A variable that was loaded whole stays in memory, as in xarray.

**Test.** `check_selections` of the differential test assigns to each output.
