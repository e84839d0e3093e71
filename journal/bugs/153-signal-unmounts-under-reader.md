# Bug 153: a signal unmounts under a reader

**Found by.** A tester, which is a model. After a SIGTERM for a whole job, or Ctrl-C beside `cep mount &`, Zarr read fill values. An exiting mount
also unmounted its successor.

**Cause.** The process unmounted by path at its exit, and replaced an inherited `SIG_IGN`. Two mounts that started together both found the directory
empty.

**Fix.** The process never unmounts, and leaves ignored signals ignored. The next mount of root replaces an ended one from beneath; see [The mount
waits for lost bytes](../mount-waits.md#replacing-an-ended-mount). The check of the directory and the mount share a lock.

**Test.** The scripts of 153 in `tests/faults/index.tsv`, and the tests of killed and concurrent mounts in `tests/file_tree/test_mount.py`.
