# Parquet references read a removed version as fill values

**Found by.** The model tester `clients`.

**Cause.** fsspec's `LazyReferenceMapper` turns each `ValueError` into an absent key, and `VersionRemovedError` is one.

**Fix.** The package patches the mapper to raise its own errors. Another base class would break programs that follow the docs. The patched method is private, so only the test notices if it is renamed.

**Test.** `test_parquet_references_of_a_removed_version_are_not_absent`.
