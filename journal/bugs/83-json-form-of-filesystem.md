# Bug 83: zarr could not read through an unpickled filesystem

**Found by.** The model tester `python`, with `tests/faults/python/unpickled_filesystem_fails_in_zarr.py`.

**Cause.** zarr copies a filesystem through JSON, which turns the client's tuples into lists.

**Fix.** The client converts them when it creates its binding. No attempt failed, and there is no cost.

**Test.** `test_an_unpickled_filesystem_has_a_json_form`.
