# Two nodes that published one file counted as two copies

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** `replicate --copies 2` exited with 0 and copied nothing. Deleting the one file lost the version.

**Cause.** Copies were counted by node.

**Fix.** A report names the inode number and the change time of each published file, and equal files count once. Device
numbers differ between the clients of a file server, so they are left out. A node whose file counts for another can pin
its own copy.

**Cost.** Two files with equal numbers, as in cloned disk images, cause one copy too many. A file system that invents
inode numbers for each mount, or a file that changes between the two checks, is not recognized. A drain still counts the
other node of a shared file.

**Tests.** `file_that_two_nodes_publish_is_one_copy`.

[P2](p2-shared-file-after-chmod.md) replaced the change time.
