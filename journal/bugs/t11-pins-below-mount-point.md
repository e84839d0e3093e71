# A node stored pinned copies below a bare mount point

**Found by.** The model tester `operator`.

**Symptom.** After `umount --lazy` of its data disk, a drain to the node exited with 0. The copies vanished when the
disk was mounted again.

**Cause.** The node uses paths, and assumed that they lead to the directory that it had locked at its start.

**Fix.** Before and after each disk operation of a task, the node compares its open lock file with the one at that path.
If they differ, the task fails. That covers publications and seals too.

**Alternatives.** If the node exited, its service manager would start a new, empty node on the mount point.

**Cost.** Four `stat` calls for each operation. A node whose `lock` was deleted runs no task until it restarts.

**Tests.** `node_whose_directory_is_replaced_stores_no_copy_until_it_returns`, `drain_writes_below_mount_point.py`.
