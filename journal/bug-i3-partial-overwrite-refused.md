# `--overwrite --allow-partial` exits with 1 in place of 3 (I3, I4; open)

**Found by.** The model tester `check-final`.

**Symptom.** It refuses to replace the complete output of another request, or one that it cannot read.

**Cause.** The guard of U1 also applies if the previous request is intact.

**Fix.** None was attempted. The guard stays, since it keeps the last copy.

**Tests.** `worker/partial_overwrite_is_refused.py`, expected to fail.
