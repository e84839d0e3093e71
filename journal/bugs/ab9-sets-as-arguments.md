# A set of variables prevented a rerun

**Found by.** The model tester `clients`.

**Cause.** The order of a set depends on the process. A set of URLs had the same flaw, and gave `concat_dim` a random order.

**Fix.** Sets are sorted, and the order of the variables is no part of a download's identity. From the same tester's leads, files that differ in `_Unsigned` no longer share an encoding.

**Test.** `python/set_of_variables_prevents_rerun.py`, `test_set_of_urls_is_sorted` and `test_files_of_different_signedness_share_no_encoding`.
