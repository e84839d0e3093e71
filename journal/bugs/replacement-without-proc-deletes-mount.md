# Without `/proc`, a replacement deleted mounted files

**Found by** a tester (a model), in the code. A script then showed that `--overwrite` and `--update` emptied a bind mount within the output.

**Cause.** The guard of [bug 121](121-overwrite-deletes-mounted-files.md) took an unreadable mount table for one without mounts.

**Fix.** Without a table, the guard walks the tree, and renames `PARENT/.` to `DIRECTORY/.` for each directory. That never succeeds, but fails with `EXDEV`
exactly if the mounts differ. Device numbers miss a bind mount, and `STATX_ATTR_MOUNT_ROOT` needs Linux 5.8. A mounted file is not found, but cannot be
unlinked either.

**Test.** `replacement_without_proc_deletes_mount.py`.
