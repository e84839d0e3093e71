# A tree download missed a writeback error that another program had received

A tester, which is a model, found it. `sync FILE` on the payload received the error of a thin-provisioned volume. `cep get` exited with 0, and 1,800
pages were wrong after a remount.

**Cause.** The sync opened each file anew. Linux reports an error that some process has seen only to the descriptors that were open before.

**Fix.** Each write is covered by an older descriptor: one of its file, or that of the root through `syncfs`. The request file, which is closed before
its fsync, is read back from the disk. See [the design](../worker-state-safety.md).

**Tests.** `foreign_fsync_hides_writeback_error_of_tree.py`, `foreign_fsync_hides_writeback_error_on_overlay.py`.
