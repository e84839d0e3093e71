# K34: fsspec's `get` failed on a file system without locks

**Found by.** An earlier model tester; it was a known issue.

**Cause.** Above 4 MiB, `get` is a download into a private directory, and each download locks its state.

**Fix.** If a file there cannot be locked, `get` writes the temporary file through reads of 4 MiB.

**Test.** `test_get_needs_no_file_locks`, with injected errors.
