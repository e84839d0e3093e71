# AJ7: an upgraded node does not start on a full sshfs directory

**Found by.** The model tester `check-repairs`, on an imitation of sshfs. e2b03d5 serves in that state.

**Cause.** There is no owner file to rename, and EPERM does not count as a full disk.

**Fix.** `create_owner_file` now accepts EPERM, since the lock file has just been opened for writing.

**Test.** `tests/faults/nodes/upgrade_on_full_sshfs_disk_stops_node.py`.
