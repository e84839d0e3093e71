# Bug 28: a removed version read as NaN behind a file cache

**Found by.** The model tester `python`, with `tests/faults/python/removed_version_reads_as_fill_values.py`.

**Cause.** `get_file`, `ukey` and `open` used `info`, which reports an unknown version as an absent path.

**Fix.** Reads look a path up without that conversion. The leader distinguishes a removed version from an unknown one,
and `exists`, `info` and `ls` raise for a path within it.

**Failed attempts.** Changing only the reads was not enough: the blocking methods of fsspec's caches call `exists`
first, and raise `FileNotFoundError` themselves.

**Cost.** `open` of an unknown version, and `exists` within a removed one, raise `VersionNotFoundError`. The wire
protocol has one more error.

**Test.** `test_a_removed_version_is_not_an_absent_chunk`.
