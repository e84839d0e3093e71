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

## Still 29 to 39 s on a loaded machine

The report follows 12 s after the node lists a file, and the node needed up to 27 s to find them all. Single runs, with a load of 40 to 60 on 24 cores:

| Change | Last report |
|---|---|
| None. Each step of the node's monitor examined 25,000 further files and all missing ones again, and then paused for as long | 39.0 s |
| A step continues while it finds new damage. On a shared file system, that also lifts the poll's 500 files per second | 27.5 s |
| A missing file is not examined for its durability. That read the mount table each time, which was 70% of the thread's CPU time | 17.4 s |

The load differed between the runs. The node still builds its whole announcement and list after each change, which takes other threads about 5 s of CPU time.
