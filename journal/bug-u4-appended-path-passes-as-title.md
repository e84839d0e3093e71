# U4 (open): without a leader, an added path passes as a title

**Found by.** The model tester `check-reruns`.

**How it shows.** A row with only a path is put above a selection that has been downloaded. The rerun exits with 0 without a
leader, and with 2 with one. 7ae4301 does the same.

**Cause.** The key of the stored request covers the ranges and not the titles, so the run counts as one that was checked.

**Fix.** None was attempted. Untested: record a hash of the checked titles in the state, and skip the check only for those.

**Test.** `worker/appended_path_passes_as_title.py`, expected to fail.
