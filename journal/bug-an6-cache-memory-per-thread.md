# AN6: a cache keeps several times `--cache-memory` (open)

**Found by.** The model tester `core`.

**Symptom.** With a limit of 64 MiB, nodes that served from their cache files grew by 320 MiB.

**Cause.** Each thread's glibc arena keeps the memory of the evicted lines. The tester's script passed with `MALLOC_ARENA_MAX=1`.

**Untried fix.** Setting `M_ARENA_MAX` would make all threads of a node share one lock for their frame buffers. That cost was not measured.

**Test.** `core/cache_memory_grows_per_thread.py`, expected to fail.
