# Bug 29: an unpickled filesystem without a configuration had no files

**Found by.** The model tester `python`, with `tests/faults/python/unconfigured_worker_sees_no_files.py`.

**Cause.** The client was created within the block that turns an invalid version into an absent path.

**Fix.** It is created before that block. No attempt failed, and there is no cost.

**Test.** `test_a_missing_configuration_is_not_an_absent_path`.
