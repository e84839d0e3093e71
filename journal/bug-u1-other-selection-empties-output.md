# U1 (open): a damaged `request` and another selection cost the output

**Found by.** The model tester `check-reruns`.

**How it shows.** `request` is truncated, an `--overwrite` with another selection of the same version is interrupted, and the
first command runs with `--overwrite --allow-partial` while its holder is dead. The last copy gets 0 bytes. 7ae4301 does the same.

**Cause.** `WorkerStore::open` sets the journal of an unknown request aside only if the digest marker differs.

**Fix.** None was attempted. Untested: also set it aside if it has records, and `count_proven_bytes` proves none of the
output's bytes for the new request. More general: let no partial output delete an output that has bytes which it lacks.

**Test.** `worker/other_selection_empties_output.py`, expected to fail.
