# AP8: a sector whose reads fail slowly is reported late

**Found by.** The model tester `operator`.

**Symptom.** With EIO after 7 s, a download reported nothing in 130 s.

**Cause.** The check after a failed read skipped blocked files, and that read had just made its own file count as blocked. The
group was therefore never retired, and each pull read the sector again.

**Fix.** The check always includes the copy from which the block is read.

**Open.** The report now comes after 48 to 55 s. The node reads the sector 8 to 10 times: for the pulls, to find the group, and in its monitor.

**Test.** `replication/slow_read_error_is_reported_late.py`. `slow_read_error_stops_drain.py` needs the fix.

**Later.** The node now finds this itself; see [the absence list](../absence-list.md).
