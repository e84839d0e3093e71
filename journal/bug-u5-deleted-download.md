# Bug U5: a deleted dataset download of e2b03d5 needs `overwrite=True` (open)

**Found by.** The model tester `check-reruns`, with `upgrade_refuses_deleted_download.py`. 7ae4301 accepted the call.

**Cause.** Its `OUTPUT.cep/` has the request of format 1, and since the fix of W1 a new download never uses that format.

**Fix.** None. The fallback was rejected, because format 1 does not compare the copies of a coordinate (bug 26), which is
worse than this error.

**Cost.** None.

**Test.** That script is expected to fail.
