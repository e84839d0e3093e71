# A replacement deleted mounted files if the path was not UTF-8

A tester, which is a model, found it in the fix of bug 121. `--overwrite` deleted the files of a bind mount below a directory with a Latin-1 name.

**Cause.** The table of mounts was decoded with replacement characters, so no such path matched its entry.

**Fix.** The table keeps every byte of a path. Without `/proc` there is no table, and still no guard.

**Test.** `replacement_deletes_mount_with_latin1_name.py`.
