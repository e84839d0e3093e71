# Bug L13: slices of WRF's `XLAT` could not be combined with a time index

**Found by.** The model tester `clients`, with `tests/faults/clients/wrf_box_with_time_index_is_refused.py`.

**Cause.** The mask of `XLAT(Time, y, x)` added a second indexer for `Time`.

**Fix.** A mask is first limited to the indexes of the other indexers. No attempt failed, and there is no cost.

**Test.** `test_mask_is_limited_to_the_selected_times`.
