# AN2: a sparse request exhausted the memory of a node

**Found by.** The model tester `core`.

**Symptom.** A request for 2 MB, in runs of 4 bytes, took a node to 867 MiB.

**Cause.** A proof read the whole groups of all leaves of its block into one buffer.

**Fix.** It reads and hashes at most 1 MiB at a time. The peak is now 243 MiB.

**Test.** `core/sparse_request_exhausts_node_memory.py`.
