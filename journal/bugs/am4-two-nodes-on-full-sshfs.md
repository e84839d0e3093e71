# AM4: two upgraded nodes ran in one directory on a full sshfs disk

**Found by.** A model tester.

**Symptom.** Both nodes kept running, with one identity.

**Cause.** A directory of e2b03d5 has no owner file to rename, and a full disk has no space for one. Neither node saw the other.

**Fix.** An owner without that file sets the length of the sparse `lock` to a hash of its mount, which needs neither a block
nor an inode. A new process truncates the file and waits 3 s. A running owner restores its length, which refuses that process.

**Failed attempt.** Without the wait, the later process won. On another port it then failed to write `identity`, and both had exited.

**Cost.** A start without space for an owner file takes 3 s longer.

**Limits.** Two nodes still run, until there is space, if the file system refuses the new length or their 16-bit hashes are equal.

**Test.** `nodes/upgrade_on_full_sshfs_disk_allows_two_nodes.py`, on real sshfs over ext4 and tmpfs.
