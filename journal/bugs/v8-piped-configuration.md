# Bug V8: a configuration from a pipe was empty

**Found by.** The model tester `check-python`, with `tests/faults/python/piped_configuration_is_consumed.py`.

**Cause.** The fix of bug 31 consumed it for its hash.

**Fix.** Only a regular file is hashed. No attempt failed, and there is no cost.

**Test.** `test_configuration_may_be_a_pipe`.
