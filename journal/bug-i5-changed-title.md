# A rerun with a changed title needs a leader (open)

**Found by.** The model tester `check-final`.

**Symptom.** Without a leader, it exits with 4 although its output is complete.

**Cause.** Since the fix of U4, the key of a request includes its titles, because only the catalog can tell whether a
title is a path.

**Fix.** None was attempted.

**Tests.** `worker/changed_title_needs_leader.py`, expected to fail.
