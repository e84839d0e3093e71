# K6 (open): two hosts can use one data directory

**Found by.** A documented limit. On two FUSE mounts of one directory, a second node starts with the identity of the
first. Schedulers take the same lock, but were not tried.

**Cause.** With `localflock`, `nolock` or sshfs, a lock succeeds but excludes only its own host.

**Fix.** None was attempted. It needs a lease or an owner token in the directory, which each write checks.

**Test.** `tests/faults/worker/two_hosts_use_one_data_directory.py`, which is expected to fail.
