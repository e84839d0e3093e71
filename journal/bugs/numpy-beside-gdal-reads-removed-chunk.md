# `numpy.fromfile` read a removed chunk in a process with libgdal

**Found by** a developer (a model), in the fix of [readers-1](readers-1-substitute-files-mislead-programs.md). It returned no values, or uninitialized ones.

**Cause.** GDAL reports only a failed `read`, so such a process may open the substitute file. `numpy.fromfile` ignores a failed `read`.

**Fix.** `fstat` of an open substitute fails with `EBADF`. Python's `open` calls it and raises for that error alone, while GDAL goes on to its `read`.

| Other attempt | Result |
|---|---|
| Refuse an `open` with `O_CLOEXEC`, which Python sets and GDAL does not | It worked, but needs the right to trace the reader |
| Fail a seek to the end | No effect: NumPy still returned 512 values |

C code in such a process that checks `open` and no `read` is still misled.

**Test.** `numpy_beside_gdal_reads_removed_chunk_as_empty.py`.
