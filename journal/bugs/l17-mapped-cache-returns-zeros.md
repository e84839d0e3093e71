# Bug L17: a read after an error returned zeros behind fsspec's mapped cache

**Found by.** The model tester `clients`, with `mmap_cache_returns_zeros_after_error.py`.

**Cause.** fsspec's `MMapCache`, which serves `cache_type="mmap"` and `blockcache::`, marks blocks before it has
fetched them. Of the releases whose source was read, 2025.3.2, 2025.5.0, 2025.12.0, 2026.1.0, 2026.4.0, 2026.7.0 and
2026.9.0 do so, and 2025.3.0 and 2027.1.0 do not. `blockcache::` also stores those marks on disk. In 2027.1.0 too, it
turns every error into a `TypeError`, because it takes the exceptions that `cat_ranges` returns for bytes.

**Fix.** `CepFile.read` fills the blocks of a mapped cache itself, and marks them afterwards.

**Rejected.** Requiring fsspec 2027.1 would conflict with each package that pins an earlier release, and would leave the
`TypeError`.

**Cost.** The gaps between cached blocks of one read are fetched one after another. The cache's hit counters stay 0.

**Not changed.** With 2027.1.0, `cache_type="background"` raised an injected error in a read after the end of the fault.
That is an error and no wrong value.

**Test.** `test_read_after_a_failure_returns_the_content`, which passed with each of the nine releases above.
