# AA6: a stream to a file ignored the error of `close`

**Found by.** The model tester `core`.

**How it showed.** `cep get -o - > FILE` exited with 0 and 1 of 4 MiB, on a file system that reports its quota as NFS does.

**Cause.** Only the exit or `dup2` closed stdout, and both discard the error.

**Fix.** After the last byte, a duplicate of stdout is closed, and its error is status 1.

**Cost.** None. Like `cat`, a stream does not fsync.

**Test.** `core/stream_ignores_close_error.py`.
