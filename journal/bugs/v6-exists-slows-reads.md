# Bug V6: one `exists` made every read wait for a paused leader

**Found by.** The model tester `check-python`, with `exists_slows_reads_without_leader.py`. With paused schedulers, each
cached read of a file took 2 s after one `exists`.

**Cause.** `stat` asked the leader by marking the cached location as stale, which reads see too. A refresh that timed
out kept the mark. The mark of a failed direct read had the same effect.

**Fix.** `stat` refreshes the location without marking it. A refresh that times out removes the mark, and the next
failed read sets it again.

**Cost.** After such a timeout, one more read may try a former holder before the location is replaced.

**Test.** `test_cached_reads_do_not_wait_for_a_paused_leader`, with and without a failed read.
