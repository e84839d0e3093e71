# AC1: a file on an aborted file system was published

**Found by.** The model tester `operator`. An ext4 file system became read-only before a file's writeback. `publish` and `seal` exited with 0,
and the file was empty after the next mount.

**Cause.** EROFS from fsync counted as success.

**Fix.** It is an error on local file systems and overlays, where fsync succeeds on a healthy read-only mount. A `syncfs` is
followed by one fsync, which reports that state.

**Cost.** Files cannot be published from an aborted file system until it is mounted again, even old ones.

**Test.** `tests/faults/operator/publish_accepts_aborted_filesystem.py`.
