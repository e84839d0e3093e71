# `cep status` counted deleted cache files

**Found by.** The model tester `worker`, as a lead.

**How it showed.** After a cache's files were deleted, its size stayed until each was read. It so also counted as full.

**Cause.** The index was compared with the directory only at the start.

**Fix.** The check of the disk, every 2 s, also examines files until 64 were intact. The deletion of a whole cache is
found in one check. A single file among the 65,536 of the largest default cache can take 34 minutes.

**Cost.** 32 `stat` calls per second on a node with a cache.

**Test.** `deleted_files_leave_the_size_without_a_read` in `cep-store`.
