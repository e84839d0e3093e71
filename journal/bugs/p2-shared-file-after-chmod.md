# A `chmod` made a shared file count as two copies

**Found by.** The model tester `operator`.

**Symptom.** `replicate --copies 2` exited with 0 and copied nothing, if the file was changed between the checks of its
two nodes. One deletion then lost the version.

**Cause.** The fix of K3 identified a file by its inode number and its change time, so any difference in doubt counted
as a second copy.

**Fix.** Files count twice only if their inode numbers differ, or both have a birth time and those differ. A replaced
file also reports the inode number that it had at the seal.

**Cost.** Where a file system has no birth times, two files with the same bytes and inode number cause one copy too
many. A file system that invents inode numbers for each mount gives no evidence that a file is shared.

**Tests.** `files_count_twice_only_if_their_inodes_or_birth_times_differ`,
`operator/chmod_makes_shared_file_count_twice.py`.
