# Bug 3: a rerun trusted pages that never reached the disk

**Found by.** The model tester `worker`.

**How it showed.** After a failed writeback and a kill, the third run exited with 0, and about 15 MB were wrong after a
remount.

**Cause.** Linux keeps such pages in the cache as clean. They verified, and the next fsync succeeded without writing
them.

**Fix.** A run that resumes first syncs `request`, `journal` and the payload, and evicts them from the page cache, so
that it verifies what the disk has. No format changes. Eviction is advice: a page that another process has mapped stays.

**Failed attempts and alternatives.** Sync markers in the journal with a rewrite of later blocks were rejected on paper:
an older, synced record would still vouch for a block that a later run had written again. The first version made every
rerun fail, because ext4 returns EIO for evicted pages whose writeback it has given up. The second skipped unreadable
journal pages at once, and the model tester `check-outputs` showed that a read error of 0.5 s then cost 18 MB of durable
bytes (`journal_read_error_resends_output.py`). `o10-read-outage-resends-output.md` has the remedy.

**Cost.** A resume waits for those syncs, and reads the resumed bytes from the disk. Not measured.

**Test.** `worker/resume_trusts_failed_writeback.py`. On ext4 the fault now destroys the journal too, so
`worker/resume_trusts_unwritten_payload.py` keeps the journal on another disk. With that trigger e2b03d5 had 3,512 to
3,680 wrong pages in 3 of 3 runs (ext4, XFS). The fix had none, and resumed the 3.5 to 3.9 MB that were written.
