# Many files could not be published without `statfs`

**Found by.** A model developer, while porting a fault script. e2b03d5 has it too.

**Symptom.** `publish` of 300 files of a FUSE file system without `statfs` fails with "Function not implemented". 100
files succeed.

**Cause.** From reading: above 256 files, `sync_filesystem` asks for the type of the file system, and returns the error.

**Fix.** That error now means an unknown type, whose files are synced one by one.

**Tests.** `record/many_files_without_statfs_fail_to_publish.py`.
