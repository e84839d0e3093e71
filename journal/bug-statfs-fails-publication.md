# Many files cannot be published without `statfs` (open)

**Found by.** A model developer, while porting a fault script. e2b03d5 has it too.

**Symptom.** `publish` of 300 files of a FUSE file system without `statfs` fails with "Function not implemented". 100
files succeed.

**Cause.** From reading: above 256 files, `sync_filesystem` asks for the type of the file system, and returns the error.

**Fix.** None yet. That error should mean an unknown type, whose files are synced one by one.

**Tests.** `record/many_files_without_statfs_fail_to_publish.py`, expected to fail.
