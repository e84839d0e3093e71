# K4: the seal missed a change without a new timestamp

**Found by.** It was predicted in `recent-fingerprints.md`. On e2b03d5, a write to a dirty mapped page of a tmpfs was
sealed with status 0.

**Cause.** The seal trusted equal fingerprints on every file system. `publish` also hashed during its sync, so a write
to a mapped page could come after the hash and before the write protection.

**Fix.** `publish` syncs first. The seal trusts fingerprints only on ext4, XFS and Btrfs, and hashes again elsewhere.
This was not run on NFS, Lustre or GPFS.

**Cost.** Sync and hashing no longer overlap. On other file systems, a seal and a dry run read every published byte, and
publications on that node wait meanwhile.

**Test.** `tests/faults/publishing/seal_misses_write_to_mapped_page.py`.
