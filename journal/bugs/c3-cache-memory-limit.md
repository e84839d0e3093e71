# C3: a cache exceeded `--cache-memory`

**Found by.** The model tester `core`.

**How it showed.** After 30,000 small files, two caches of 16 MiB kept a file of 200 MiB in memory.

**Cause.** One insertion evicted at most 16 chunks, however small.

**Fix.** It evicts until the limit holds, or only chunks in use remain.

**Test.** `large_chunk_evicts_any_number_of_small_ones_that_are_not_in_use`; `core/cache_memory_exceeds_limit.py`.
