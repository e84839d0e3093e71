# Bug 182: after one failure, a slow holder's file stays unreadable

**Found by.** A tester, which is a model. With a disk that needs 2.5 s, all 12 reads after a pause of the holder gave `EIO`.

**Cause.** For 8 s after a failure, a read had only 3.2 s, and each such failure renewed the 8 s.

**Fix.** If the holders did not answer at the first failure and answer a ping now, the read gets its full time. Quick failures also end 30 s after
the last full attempt.

**Test.** `tests/faults/progress/one_failure_keeps_file_of_slow_holder_unreadable.py`.
