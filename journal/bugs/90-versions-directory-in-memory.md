# Pinned copies counted although `versions` was in memory

**Found by.** A tester, which is a model, by reading.

**Symptom.** With `versions` as a link to a tmpfs, a drain counted the pinned copy there, and the version was lost with that node.

**Cause.** The node examined only the root of its data directory.

**Fix.** At its start, it also examines `versions` if that is on another device, and takes the less durable result.

**Test.** `volatile_versions_directory_counts_as_copy.py`.
