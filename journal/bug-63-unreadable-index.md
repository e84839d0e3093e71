# Bug 63: an unreadable index prevented a node's start

**Found by.** The model tester `replication`, with `tests/faults/replication/unreadable_index_prevents_start.py`.

**Cause.** Only a missing or damaged index was skipped. The next binding also deleted the files of every skipped one,
pinned bytes included.

**Fix.** A read error skips the file too, unless it is a lack of permission. Only bindings that were loaded can be
removed as superseded.

**Cost.** After a temporary error on an index without a mirror, its segments are absent until the next start.

**Test.** `unreadable_index_is_skipped_and_outlasts_the_next_binding` in `cep-store`.
