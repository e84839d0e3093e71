# Bug 63: an unreadable index prevented a node's start

**Found by.** The model tester `replication`, with `tests/faults/replication/unreadable_index_prevents_start.py`.

**Cause.** Only a missing or damaged index was skipped. The next binding also deleted the files of every skipped one,
pinned bytes included.

**Fix.** A read error skips the file too, unless it is a lack of permission. Only bindings that were loaded can be
removed as superseded. The node reads a skipped index again every second.

**Alternatives.** Without that retry, one temporary error hid a version until the next start, as the model tester
`check-nodes` showed.

**Cost.** One more listing of each version at the start.

**Test.** `index_is_loaded_once_it_is_readable` and `unreadable_index_is_skipped_and_outlasts_the_next_binding` in
`cep-store`.
