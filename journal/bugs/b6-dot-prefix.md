# Bug B6: a download of `./a.nc` could not be opened

**Found by.** The model tester `clients`, with `tests/faults/python/dot_prefix_makes_download_unreadable.py`.

**Cause.** The index names files as the catalog does, without that prefix, and Python kept it.

**Fix.** `split_url` removes it, also when an existing download is opened. The filesystem kept it at first, so `glob` and
`open_zarr` found nothing, as the model tester `check-python` showed (W3, `dot_prefix_hides_zarr_variables.py`).

**Cost.** A rerun of such an earlier download needs `overwrite=True`.

**Test.** `test_path_may_start_with_a_dot`.
