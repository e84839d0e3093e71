# U4: without a leader, an added path passes as a title

**Found by.** The model tester `check-reruns`.

**How it shows.** A row with only a path is put above a selection that has been downloaded. The rerun exits with 0 without a
leader, and with 2 with one. 7ae4301 does the same.

**Cause.** The key of the stored request covers the ranges and not the titles, so the run counts as one that was checked.

**Fix.** The key also covers the titles. Without any, it is unchanged.

**Cost.** The first rerun needs a leader after a title has changed, or if 7ae4301 has stored a selection with titles.

**Test.** `worker/appended_path_passes_as_title.py`.
