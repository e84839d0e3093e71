# A partial replica was refused if another group of its segment was lost everywhere

**Found by.** A model developer, while fixing bug 70. Two damaged ranges of one segment could not be repaired one at a time.

**Cause.** The node required the hash of every group, although a proof needs only the siblings of the part's ancestors.

**Fix.** It keeps all hashes of the proofs that it gets, and leaves the others unknown, as a pinned copy with absent groups does.

**What cannot be fixed.** If an edge is lost, or all groups below the parent of a needed sibling, no proof exists. That still exits with 1.

**Failed attempt.** The first version pulled each of the 65,536 groups of a GiB from a holder without the file, as the model tester
`check-nodes` found (M5, `partial_replica_without_source_hangs.py`). A pull that yields no payload is no longer divided, and
the replica is refused after 256 groups with wrong bytes.

**Test.** `part_is_verified_although_other_groups_are_lost_everywhere` in `cep-store`.
