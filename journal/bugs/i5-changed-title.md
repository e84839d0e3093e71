# A rerun with a changed title needs a leader (open)

**Found by.** The model tester `check-final`.

**Symptom.** Without a leader, it exits with 4 although its output is complete.

**Cause.** Since the fix of U4, the key of a request includes its titles, because only the catalog can tell whether a
title is a path.

**Fix.** None is possible without the catalog. `Generated on Tuesday` is as valid a file name as the `b` of U4, and the
state has only the selected files. Two versions that differ in whether the title is a file so leave the same state, apart
from hashes, and need the statuses 0 and 2. Storing all names would cost each worker a listing of the version. A title that
starts with `# ` is a comment, and needs no leader.

**Rejected.** Checking titles against the state if the request covers every file would pass the script, and leave the bug.

**Tests.** `worker/changed_title_needs_leader.py`, expected to fail.
