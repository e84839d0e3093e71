# AC2: a seal consumed a writeback error

**Found by.** The model tester `operator`. After that failed seal, `publish` and `seal` exited with 0 for 40 MiB that the disk lacked.

**Cause.** Linux reports the error once, and keeps the pages. The node evicted them only after a successful sync.

**Fix.** A node whose sync of a published file fails evicts that file, also during a scrub. The next publication then hashes what the disk has.

The tester then had a publisher for another node of that host consume the error (`VARIANT=node`). A publisher now copies its record to
`/dev/shm`, where all publishers look too. It does so before the sync, since the model tester `check-raft` killed one during it (AI1,
`killed_publisher_hides_writeback_error.py`). An error that another program has received remains invisible.

**Test.** `tests/faults/operator/seal_consumes_writeback_error.py`.
