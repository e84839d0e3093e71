# A deleted file among very many is reported late to a blocked stream

**Found by.** The model tester `core`.

**Symptom.** With 60,000 files on the holder, 12 deleted ones beyond the window were reported after 25 to 121 s.

**Cause.** Until a pull meets the file, only the monitor can notice, and it compares 500 files per second.

**Fix.** None was built. A pass in 10 s would cost 6,000 requests per second on each such node, for ever, and 2.4
million for 400 nodes on one shared file system. Watching the parent directories would find deletions, but no
truncation.

**Tests.** `core/deleted_file_among_many_is_reported_late.py`.

**Later.** The node now finds this itself; see [the absence list](../absence-list.md).
