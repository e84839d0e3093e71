# AC2: a seal consumed a writeback error

**Found by.** The model tester `operator`. After that failed seal, `publish` and `seal` exited with 0 for 40 MiB that the disk lacked.

**Cause.** Linux reports the error once, and keeps the pages. The node evicted them only after a successful sync.

**Fix.** A node whose sync of a published file fails evicts that file, also during a scrub. The next publication then hashes what the disk has.

**Test.** `tests/faults/operator/seal_consumes_writeback_error.py`.
