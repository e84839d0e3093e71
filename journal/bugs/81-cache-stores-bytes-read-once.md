# Bug 81: caches store bytes that were read only once (open)

**Found by.** The model tester `worker`.

**How it showed.** Two workers read disjoint halves of each MiB, and the caches stored 21 MB. No byte is wrong.

**Cause.** A whole line becomes active 0.5 s after any part of it was read.

**Attempt, not kept.** With activation only on a repetition, the script stores nothing, and the 8 cluster tests of the cache pass.
But a holder remembers the sent leaves of only 8 GiB. By the code, repeated passes over more would then never be cached; that was
not measured.

**Second attempt, not kept.** The holder reported a line only once it had sent all of it, or some leaves twice. That needs no
memory beyond one pass. Successive workers each read one half of every MiB of 40 MiB, and the caches then had these MB:

| Halves read | Today | With the attempt |
|---|---|---|
| First, second | 0, 21 | 0, 0 |
| First, first, first (3 runs) | 0, 21, 21 | 0, 2.4 to 3.1, 21 |
| First three times, then second | 42 at the end | 42 at the end |

It ends the script's case, but the holder sends hot parts of lines, such as basins, almost three times in place of twice. And
once a line is hot, its other half is still stored on its first read.

**Rejected on paper.** The holder could tell a cache which leaves of a fill it has never sent, and the cache keep those in memory
only. That would pass the script, but not end the bug. With replicas, another holder may have sent them, so each fill would have
to ask all holders. For a chunk beyond those 8 GiB, or after a restart, a holder cannot tell a first read from a second: storing
it keeps this bug, and not storing it breaks the promise that hot bytes are sent only twice.

**Test.** `worker/cache_stores_bytes_read_once.py`, expected to fail.
