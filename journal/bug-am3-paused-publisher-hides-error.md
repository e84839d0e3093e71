# A paused publisher hides a failed writeback (open)

**Found by.** The model tester `check-last`.

**Symptom.** A second publisher and the seal succeeded, and 40 MiB were corrupt. It is a variant of AC2.

**Cause.** `read_failed_sync` skips records that are still locked.

**Untried fix.** Count the locked records of other publishers too.

**Test.** `operator/paused_publisher_hides_writeback_error.py`, expected to fail.
