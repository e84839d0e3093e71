# T12: a fragment never rebuilt its hashes

**Found by.** A suspicion from reading the code, which the model tester `operator` reproduced with
`partial_replica_keeps_damaged_hashes.py`.

**Cause.** The hashes of the groups that a fragment lacks cannot be computed from its bytes, and were stored once.

**Fix.** `N.backup` has a second copy of the trees of fragments, pinned or published, and is one more candidate in a
rebuild. A node writes it at its start for earlier bindings.

**Alternatives.** Pulling the hashes again needs a running holder, which a pinned fragment may no longer have.

**Cost.** The trees of fragments take twice the space.

**Test.** `truncated_hashes_of_a_fragment_are_restored` in `cep-store`.
