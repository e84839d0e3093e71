# A plain `cep rm` deleted the only copy of drained bytes

**Found by.** The model tester `operator`.

**Symptom.** A node had a strided replica of a tenth of a file, so its edge groups had all bytes. The drain of the
original pinned nothing, and `cep rm` then deleted them without `--delete-pinned-copies`.

**Cause.** Edge groups counted as a copy, but only pinned copies need a confirmed removal.

**Fix.** A copy counts only if it is in a published file or pinned. Requiring the option for every version with a
partial replica was rejected, since it would break removals that lose nothing.

**Cost.** A drain or a replication pins a whole segment if one of its groups has too few copies other than edges, for
example where two replicas meet inside a group.

**Tests.** `drain_pins_the_bytes_that_a_replica_has_only_as_edge_groups`,
`nodes/removal_deletes_only_copy_in_edge_groups.py`.
