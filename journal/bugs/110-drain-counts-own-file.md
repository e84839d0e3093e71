# A drain counted the draining host's own disk

**Found by.** A tester, which is a model.

**Symptom.** Another node published the same file through a mount. The drain copied 0 bytes, exited with 0, and the version was lost with the host.

**Cause.** Files were compared only among the nodes that were not draining, and the draining node was never asked.

**Fix.** A leaving node lists its files, which then count on no node, for `replicate` and repair too. A drain counts no network or FUSE storage,
which also excludes scratch space. See [the design](../evidence-of-copies.md).

**Tests.** `drain_counts_mount_of_drained_host.py`, `drain_relies_on_unidentified_storage.py`, `drain_counts_no_other_path_to_its_own_file`.
