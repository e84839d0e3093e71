# P4: a drain counted a copy whose index was only in the page cache

**Found by.** The model tester `operator`.

**How it showed.** A node's directory was restored with `cp -a`, and the other holder was drained with status 0. After a
power loss, `N.segments` and `identity` were empty.

**Cause.** A starting node synced only directories, and the check of an index cannot evict dirty pages.

**Fix.** A node syncs its own files at its start, and the check syncs an index before it evicts it.

**Alternatives.** One `syncfs` would make the start wait for all other writers of the file system.

**Cost.** One fsync per file at the start, on up to 16 threads. Not timed.

**Test.** `tests/faults/operator/drain_counts_unsynced_index.py`.
