# Bug B7: a removal during a transfer did not raise `VersionRemovedError`

**Found by.** The model tester `clients`, with `tests/faults/python/removal_during_transfer_has_wrong_exception.py`.

**Cause.** The end of a session became a plain invalid request, unlike the same answer to a call.

**Fix.** Both have the same kind. The exit status is unchanged. No attempt failed.

**Test.** `test_removal_during_a_transfer`.
