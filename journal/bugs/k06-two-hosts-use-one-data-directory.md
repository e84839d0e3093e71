# K6: two hosts could use one data directory

**Found by.** A documented limit, which a model developer reproduced on FUSE mounts of one directory.

**How it showed.** A second node started with the identity of the first. A second scheduler replaced the log, so the
first one appended to a deleted file, and lost an acknowledged seal at its restart.

**Cause.** With `localflock`, `nolock` or sshfs, a lock succeeds but excludes only its own mount.

**Fix.** Nodes and schedulers share `DirectoryLock`. A process creates an empty file that is named after its mount, and
owns the directory once it has removed all others. It first gives a running owner 3 s to remove the new file, which
refuses it. A scheduler checks its file after each sync of the log and before each rename, and a node around each disk
operation of a task. A process whose file is gone exits with 1. Safety therefore does not depend on the delay.

**Alternatives.** The token of outputs lets the latest process win, which would let a mistaken start stop a healthy
server, and two service managers displace each other forever. It also needs a data block, and a node must start on a
full disk. A lease would write to every idle disk each second, and delay each restart after a crash. A host name in
the directory would need a manual step for a moved disk.

**Cost.** One thread, and two listings of the directory per second. One `open` and one `stat` for each group commit,
not timed. A start waits 3 s if the last owner used another mount, unless both are ext4, XFS, Btrfs, F2FS, ZFS or tmpfs.

**Limits.** A node
that is paused within a disk operation finishes that operation, but never confirms it. Not run on real NFS or Lustre.

**Test.** The tests of `directory_lock.rs`, `replica_that_has_lost_its_directory_neither_confirms_nor_replaces_anything`,
and in `tests/faults/worker`: `two_hosts_use_one_data_directory.py`, `two_hosts_use_one_scheduler_directory.py` and
`paused_host_keeps_data_directory.py`.

**Cached listings (X3).** The model tester `check-elections` found that on real sshfs the second process displaced a healthy first one (4 of 4
runs), which missed the new file in its cached listing. A waiting process now also creates `lock.request`. The owner opens that name, and
removes the file to refuse. `second_start_with_cached_listing_stops_node.py` imitates the cache; real sshfs was not run again.

**A full disk.** Two processes without space for an owner file both ran. A process now renames an existing owner file instead, so the
later one wins (`two_hosts_use_one_full_directory.py`).

The first version refused a shared directory without any owner file. The model tester `check-backlog` showed that this stopped a node after an upgrade
(AF1, `upgrade_on_full_shared_disk_stops_node.py`), so it starts. Two such nodes can lose nothing: each change needs a new file, and once one has created its owner
file, the other's next check fails. That tester also found that sshfs reports a full disk as EPERM (AF3), so any error now leads to the rename.
