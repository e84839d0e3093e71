# Many blocked files make a node refuse a healthy one

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** With 300 blocked files, a readable file of the same version and file system was reported, and not delivered
within 30 s. With 5 it was delivered.

**Cause.** A node uses at most 256 threads for one file system of a version, and a blocked read keeps its thread.

**Fix.** Open. No complete fix exists with a finite number of threads. Only its own read shows whether a file is
blocked, and a read on a hard NFS mount or FUSE cannot be cancelled. Once the threads are used up, a file without an
attempt is either reported, which is false if it is healthy, or not, which breaks the 30 s if it is blocked. The node
reports it, and indeed cannot serve it. Three designs were considered and not built, since each only moves the
threshold: a higher limit, separate threads for cached bytes, and a reserve for connections without a blocked read.

**Tests.** `record/blocked_files_hide_healthy_file.py`, expected to fail.
