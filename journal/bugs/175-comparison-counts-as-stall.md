# The comparison of a large file counted as a stall

A tester, which is a model, found it. If one read of the file outlasted `--stall-timeout`, each run exited with 4, and the next started again.

**Cause.** One step hashed the whole earlier file, on the thread that also syncs. Only finished steps count as progress.

**Fix.** A step of a comparison or a copy starts no block after 100 ms. The hashes of the earlier file come from its journal wherever both versions
have the same offsets in a block, so a rerun does not read it for the comparison. A file that is cut into other strided parts is still read, and again
by a rerun.

**Tests.** `update_of_large_file_never_completes.py`, `comparison_takes_the_earlier_hashes_from_the_journal`.
