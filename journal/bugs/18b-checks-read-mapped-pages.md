# Checks read a mapped file from the page cache

**Found by.** A model developer, while reviewing the fix of bug 18.

**Symptom.** Another process had mapped a published file, and one byte changed on the device. `scrub` and `drain` exited
with 0, and the bytes were `corrupt` after a remount.

**Cause.** `fadvise(DONTNEED)` keeps mapped pages, and does not say so.

**Fix.** After the eviction, `cachestat` must confirm that no page of a published file is left. Otherwise the check
reads it with `O_DIRECT`, 4 MiB at a time.

**Cost.** Where `cachestat` is absent or denied, all such checks read directly, and do not overlap reading and hashing.
That was not timed. A file system without `O_DIRECT` is read as before.

**Tests.** `scrub_reads_mapped_file_from_cache.py`, `unaligned_reads_return_the_content_up_to_the_end_of_the_file`.

The model tester `check-nodes` broke the first fix (N2): 2 s later, the monitor read the cached pages and restored the
group. Every check of a segment with known damage now reads directly. `monitor_restores_damage_from_cache.py` shows it.
