# `--appendable` protected no chunk of a rank without the Zarr metadata

**Found by.** The model tester `user`.

**Symptom.** All commands exited with 0, and the next append destroyed the partial chunks of all ranks but one.

**Cause.** A chunk without an array above it passed for a file that only grows.

**Fix.** A file whose name on the disk or in the version is a chunk key is refused without its metadata, and so is a piece at an offset above 0. Copying every
such chunk would also protect it, but would silently double the store. Chunks wholly beyond the shape are now copied too, which covers stale metadata.

**Tests.** `appendable_loses_chunks_of_rank_without_metadata.py`, `chunk_without_the_metadata_of_its_array_is_refused`,
`chunks_that_extend_beyond_their_array_are_preserved`.
