# AP4: after a restore and a second seal, stored copies stayed unrecorded

**Found by.** The model tester `operator`.

**Symptom.** `cep get` exited with 3, while a running node had every byte.

**Cause.** A node recorded its copies when it attached to a leader. The restored version was still open then, and refused them.

**Fix.** The node remembers the versions whose record is incomplete, and repeats it when it sees one of them sealed.

**Cost.** While a node has such a sealed version, each change of the catalog makes it record all its versions. That logs only new copies.

**Test.** `replication/repeated_seal_ignores_stored_copies.py`.
