# Bug 37, `iter_blocks`: an outage that had ended failed the iterator

**Found by.** The model tester `python`, with `tests/faults/python/iter_blocks_raises_for_returned_holder.py`.

**Cause.** The error of a prefetch was kept until the caller reached its block. So was an error in reading that block's
index of chunks.

**Fix.** A prefetch that has failed before the caller asks for its block is repeated.

**Cost.** If the bytes are still unavailable, that call waits for a new report.

**Test.** `test_failed_prefetch_is_repeated`.
