# I3 and I4: `--overwrite --allow-partial` exited with 1 in place of 3

**Found by.** The model tester `check-final`.

**How it showed.** It refused to replace the complete output of another request, or one that it could not read.

**Cause.** The guard of U1 took a tree with a subset of the files for a partial output, and failed on a read error.

**Fix.** The rule of I7: a marker names the request that has written the output.

**Cost.** As documented, that output is deleted even if it has a file that the new request lacks.

**Test.** `worker/partial_overwrite_is_refused.py`; `overwrite_with_an_intact_state_is_never_refused`.
