# Bug 85: reads of large chunks exceed their bound on memory (open)

**Found by.** The model tester `python`, with `tests/faults/python/large_chunks_exceed_memory_bound.py`. It reads 130 MB
in zlib chunks of 16 MB and in Zarr chunks of 32 MB, and accepts a peak of 1.6 times the result. The promise is 1.3.

**Cause.** The window bounds only the stream. Beside it, whole compressed chunks lay in the splitter, in its channel
and in Python, and the libraries decode whole chunks into further buffers. glibc keeps freed buffers of up to 32 MiB for
each thread.

**Attempts.** Single runs of a debug build on a busy machine, unless a cell has two.

| Change | NetCDF-4 | Zarr |
|---|---|---|
| None | 2.07 | 2.93 |
| Kept: the splitter waits for room in the channel, which saves one chunk | 1.84 | 2.69 |
| That, with `MALLOC_MMAP_THRESHOLD_=1000000` | 1.51 | 1.69 |
| The kept change, earlier release of compressed chunks in Python, and `malloc_trim` after each step | 1.73, 1.80 | 1.96, 2.44 |
| All of these | 1.49 | 1.69 |

The threshold belongs to the whole process, so a library must not set it.

A second attempt, with single runs of a release build:

| Change | NetCDF-4 | Zarr |
|---|---|---|
| None | 1.83 | 2.69 |
| Python frees each compressed chunk once it is decoded | 1.88 | 2.49 |
| Kept: that, and a capacity for the splitter's large buffers that glibc always maps | 1.59 | 2.05 |
| Also zarr's codecs on the calling thread, without its output array. This needs private APIs | 1.63 | 1.78 |
| All of these, with the threshold | 1.50 | 1.44 |

**What remains.** A peak of 1.3 leaves 39 MB here, and one decoded Zarr chunk and the window already take 49 MB. Keeping it
needs codecs that decode a stream directly into the result, which is not how this package can use h5py and zarr. The script
stays as the test that is expected to fail.
