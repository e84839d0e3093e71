# Bug 77: during a slow fsync, SIGKILL lost 6 s of data

**Found by.** The model tester `worker`.

**How it showed.** 1.2 MB were sent again at 200 kB/s.

**Cause.** Journal records stayed in the process until 128 KiB had accumulated or the next sync started.

**Fix.** Each record is written at once. Bug 3's fix makes unsynced records safe to resume. The script now sends nothing
again.

**Failed attempts and alternatives.** When stores moved to the blocking pool, they queued behind the fsync on its only
thread (found by the model tester `check-outputs`, `slow_fsync_stops_download.py`). The pool may now start a second one.

**Cost.** One `pwrite` per block, and usually one more thread per worker.

**Test.** `resume::blocks_survive_a_kill_before_any_sync`; `worker/slow_fsync_loses_seconds_of_data.py`.
`full_disk_is_reported_as_such` now expects its error from the write of the block, which is earlier than the sync.
