# H4: a disk that was blocked at the start caused no stall and no timeout

**Found by.** A model tester of the fixes (`record`).

**How it showed.** With the output's file system frozen, `cep get --stall-timeout 30s` was still waiting after 70 s.

**Cause.** Locking and opening the store had no limit, because opening may hash a large output. `holders` was read, and
the lock released, on the event loop. The shutdown after a stall timeout waited for the disk without limit, too.

**Fix.** These steps run on another thread under the stall timeout. Each record, block, file or directory entry restarts
it, through the progress clock that seals use. A shutdown waits 5 s for the release of the lock.

**Cost.** None.

**Test.** `record/blocked_output_at_start_hangs.py`.
