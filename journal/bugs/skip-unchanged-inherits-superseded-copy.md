# `--skip-unchanged` inherited a copy that the node did not serve

**Found by.** The model tester `storage`.

**Symptom.** One step of a rank ran on another node, which was then lost. All later steps inherited that node's copy of a file that was intact in the rank's directory.

**Cause.** The publisher compared only hashes. The node's binding of an earlier step had the same hash, but another segment ID, so it served nothing of the parent.

**Fix.** A copy must also have the segment's ID in the chain.

**Test.** `skip_unchanged_inherits_superseded_copy.py`.
