# zarr 2.16 read an outage as fill values

**Found by.** The model tester `clients`.

**Cause.** It calls `getitems(on_error="omit")`, and fsspec's mapper drops every error that `cat` returns.

**Fix.** While zarr-python 2 is imported, `cat` raises every error but an absent file, also behind fsspec's caches. So does `cat(on_error="omit")` always.

**Test.** `test_cat_omits_only_absent_files` and `test_zarr_2_sees_an_os_error_only_for_an_absent_chunk`, which now requires a raised `RuntimeError` in place of a returned one.
