# U1: a damaged `request` and another selection cost the output

**Found by.** The model tester `check-reruns`.

**How it shows.** `request` is truncated, an `--overwrite` with another selection of the same version is interrupted, and the
first command runs with `--overwrite --allow-partial` while its holder is dead. The last copy gets 0 bytes. 7ae4301 does the same.

**Cause.** `WorkerStore::open` sets the journal of an unknown request aside only if the digest marker differs.

**Fix.** Before a partial output replaces another request's output, it verifies that output against the journal that was set
aside. If every byte is proven for its own request, the output is kept unless the partial one has all of them.

**Alternative.** Never replacing an output that is not judged would refuse `--overwrite --allow-partial` over any foreign file.

**Cost.** That check may hash the old output, and a read error in it is status 1.

**Test.** `worker/other_selection_empties_output.py`.
