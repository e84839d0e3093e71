# 75,000 scattered deleted files were reported after 181 s

**Found by.** The model tester `core`.

**Symptom.** Every second one of 150,000 files was deleted. The worker used 123 s of CPU time, and the intact files took
as long.

**Cause.** Each negative reply scanned all earlier ones for a deadline to share. That was 82% of a profile.

**Fix.** An index by deadline gives the same answer. With the development build on a busy machine, the last range was
then reported after 27.9 s.

**Cost.** One range in memory for each reply of the last 20 s. The time still grows with the number of files beyond the
65,536 that a node lists, since each needs its own pulls.

**Tests.** `core/many_deleted_files_are_reported_late.py`. `index_of_deadlines_matches_a_scan_of_all_replies` shows that
no deadline has changed.
