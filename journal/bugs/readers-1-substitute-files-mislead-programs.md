# Bugs readers-1 to readers-3: substitute files misled programs that are no Zarr readers

**Found by.** A tester, which is a model, in the fix of bug 151. After a removal, `rsync -aP` replaced 89 of 100 good local chunks with zeros, and `cp -u`
exited with 0. gfortran read `20240102` as empty, and `numpy.fromfile` as uninitialized memory. After one `ls 2024`, zarr-python 3 read fill values.

**Cause.** Every program found a file at every numeric name of a refused version. Its failed read bypassed the handler that ends gfortran programs.
A listing marked a directory as a file for the thread's next lookups, and hidden threads share one ID, so paths below it gave `ENOTDIR`.

**Fix.** A substitute needs a Zarr store and a visible process with numcodecs or libgdal (`zarr_readers.rs`). A listing or `chdir` marks nothing, and the
failed read takes the common handler. See [The mount waits for lost bytes](../mount-waits.md#removals-denials-and-the-exit).

**Test.** `numeric_name_reads_as_empty_after_removal.py`, `rsync_zeroes_local_chunks_after_removal.py` and `substitute_file_gives_zarr_3_fill_values.py`.
