# Many blocked files make a node refuse a healthy one

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** With 300 blocked files, a readable file of the same version and file system was reported, and not delivered
within 30 s. With 5 it was delivered.

**Cause.** A node uses at most 256 threads for one file system of a version, and a blocked read keeps its thread.

**Fix.** Once 15 of its files are blocked and those threads are used up, a file system takes more from a pool of 2,048 for the node, with
one call per file. So each further file gets its own attempt, and costs one thread where it could cost 16. The pool leaves
three quarters of the limits on threads and descriptors.

**Cost.** A blocked file system can keep 2,048 threads. Meanwhile, each of its healthy files is read one block at a time.

**Open.** No complete fix exists with a finite number of threads. Only its own read shows whether a file is
blocked, and a read that a FUSE server has received cannot be cancelled. `io_uring` would keep a kernel thread for it too. Once the threads are used up, a file without an
attempt is either reported, which is false if it is healthy, or not, which breaks the 30 s if it is blocked. The node
reports it, and indeed cannot serve it.

**Tests.** `record/blocked_files_hide_healthy_file.py` passes. `record/blocked_files_exceed_thread_limit.py` failed.

**Later.** The node now finds this itself; see [the absence list](../absence-list.md).
