# AP3: a power loss hid the change of a file from the seal

**Found by.** The model tester `operator`.

**Symptom.** The seal exited with 0, and 16 KiB of the only copy were corrupt.

**Cause.** `fdatasync` writes no timestamps, so after a power loss a changed file had the fingerprint of its publication.

**Fix.** A seal trusts no fingerprint of a version that had publications when its node started.

**Cost.** After a restart of a node, the seal reads all of that version's bytes there.

**Test.** `operator/power_loss_hides_change_from_seal.py`.
