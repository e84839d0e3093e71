# An abandoned open child kept a loss unconfirmed

**Found by.** The model tester `operator`, as a lead from the code.

**Symptom.** A node had a publication of a child that nobody sealed, and then lost a later version of the same chain. `cep get` of those bytes never exited with 3.

**Cause.** Until a node has bound an open child, it answers `Unready` for each segment that it lacks beyond the chain's end, since the seal may just have placed it there.
It kept the end from the time of the publication, so that covered all later versions.

**Fix.** The catalog's answer for an open child has the chain's current end, and the node asks again after each change of the catalog. A child that the catalog has lost makes nothing unready.

**Cost.** While a node has an open child, each change of the catalog costs it one more call.

**Test.** `abandoned_open_child_keeps_loss_unconfirmed.py`.
