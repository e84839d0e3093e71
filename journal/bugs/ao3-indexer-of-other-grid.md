# AO3: the docstring of `read_dataset` had the wrong order of selections

**Found by.** The model tester `clients`.

**Symptom.** A slice of `xh` had no effect on a variable along `xq`, whereas the docstring's `dataset[variables].sel(sel)` raises.

**Cause.** The result is `dataset.sel(sel)[variables]`, with correct values and coordinates.

**Fix.** Only the docstring and the manual changed. An error would break programs that read each variable of a staggered grid with one `sel`.

**Test.** `test_indexer_affects_only_variables_with_its_dimension` compares the result with xarray's. It also passed before.
