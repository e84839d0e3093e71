# Other users could read the copies of a node

**Found by.** The model tester `storage`.

**Symptom.** Pinned copies, the copies of `--appendable` and the cache had mode 0644 in directories with 0755.

**Cause.** Only the umask decided.

**Fix.** Each start takes the permissions of group and others from `versions/`, `orphaned/` and the directory of the cache, which covers existing files without
visiting them. The two files of a running download are in the root, and get mode 0600. `incoming/` keeps its mode, because publishers of other users write
there.

**Tests.** `start_takes_the_existing_directories_of_copies_from_other_users`.
