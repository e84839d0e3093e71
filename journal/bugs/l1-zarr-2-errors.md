# Bugs L1 and L2: zarr-python 2 took an outage for fill values or an empty group

**Found by.** The model tester `clients`, with zarr 2.18.7 behind `zip::` and the caches, and with a plain URL for
listings.

**Cause.** That library swallows every `OSError`, and only `_cat_file` converted them.

**Fix.** Lookups, listings, blocking reads and open files convert them too. No attempt failed.

**Cost.** While zarr-python 2 is imported, those methods raise `RuntimeError` for every caller.

**Test.** `test_zarr_2_sees_an_os_error_only_for_an_absent_chunk`.
