# AN6: a cache keeps several times `--cache-memory`

**Found by.** The model tester `core`.

**Symptom.** With a limit of 64 MiB, nodes that served from their cache files grew by 320 MiB.

**Cause.** Each thread's glibc arena keeps the memory of the evicted lines. The tester's script passed with `MALLOC_ARENA_MAX=1`.

**Fix.** The cache calls `malloc_trim` after it has evicted a quarter of its capacity, or 16 MiB if that is more.

| Option | Growth of two nodes, MiB; the limit is 160 |
|---|---|
| None | 247, 272 |
| One arena, which would serialize the allocations of all threads | 103, 99 |
| A pool of 16 MiB of the blocks' buffers, with or without a limit of 8 arenas | 153 to 176 |
| `malloc_trim` | 121, 116 |

The pool was the first guess, and left too much in the arenas. The cost of the page faults after each trim was not measured.

**Test.** `core/cache_memory_grows_per_thread.py`.
