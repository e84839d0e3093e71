# Bug W5: an empty reversed slice of `open_output` returned the whole axis

**Found by.** The model tester `check-python`, with `reversed_slice_of_output_is_not_empty.py`.

**Cause.** xarray's lazy array takes the normalized start of -1 for the last index, also for local files.

**Fix.** A subclass replaces each empty slice first. No attempt failed.

**Cost.** It overrides a private method of xarray.

**Test.** That script, and the differential test, which had avoided such slices.
