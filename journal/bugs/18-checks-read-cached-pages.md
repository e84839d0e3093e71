# Checks read small pinned files from the page cache

**Found by.** The model tester `replication`.

**Symptom.** With one byte changed on the device, `scrub`, `replicate` and `drain` exited with 0. After a remount the
bytes were `corrupt`.

**Cause.** `fadvise(DONTNEED)` keeps the pages, and the large folios, that its range covers only in part. The same held
at both ends of a large segment. Stored hashes were not evicted at all.

**Fix.** A check first evicts all ranges of its batch, in the data and in `N.trees`, rounded outward to the largest
folio. Reading the code for the trust of bug 3 found no case in pinned copies: a failed sync discards the download, and
the next one truncates and writes both files again. A changed file is synced and evicted before it is hashed.

**Alternatives.** Rounding for each segment would discard the read-ahead of each of 4,096 small files of a batch.

**Cost.** Up to 2 MiB of neighbouring cached bytes are evicted at each end of a range.

**Tests.** `scrub_reads_small_pinned_files_from_cache.py`, `eviction_includes_the_huge_pages_at_both_ends_of_a_range`.
