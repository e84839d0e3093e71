# AN3: a stream of fine strides uses many times its window

**Found by.** The model tester `core`.

**Symptom.** A stream of `0:2:4:COUNT` with a window of 16 MiB used 460 to 510 MiB, and a contiguous one 64 MiB. Commit e2b03d5 fails too.

**Cause.** The store kept 64 bytes for each run of each block that was being stored.

**Fix.** The store [iterates over the runs](../strided-blocks.md) instead of collecting them. The stream uses 100 to 114 MiB.

**Test.** `fine_strides_exceed_stream_window.py`.
