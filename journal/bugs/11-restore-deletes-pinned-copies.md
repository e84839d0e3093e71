# A restored backup deleted the pinned copies of a name that was sealed again

**Found by.** The model tester `replication`.

**Symptom.** Seal, `rm`, backup, seal of the same name, drain, restore. The node deleted the only copies, and a newer
backup did not help.

**Cause.** The catalog remembered removals by name. It answered "removed" for any unknown ID with such a name, and for
any unknown ID of a publication.

**Fix.** The catalog stores each removal by version ID, with the sealed version and whether `--delete-pinned-copies` was
given. A node deletes only if that record describes exactly its files. Everything else stays, or moves to `orphaned/`.
This also closes two suspicions, which reading the code confirmed: a plain `rm` deleted pinned copies that the catalog
had not recorded, and the release of an ID deleted pinned copies whose indexes were unreadable.

**Alternatives.** Comparing digests would not do, since a name can be sealed again only with the same digest.

**Cost.** Scheduler format 3, and one record for each removal, which is never dropped. A snapshot of format 2 has no IDs
of removals, so a node that has missed such a removal keeps the files. Hashes of lost versions now stay too.

**Tests.** `earlier_removal_of_the_name_deletes_nothing_and_lost_pinned_copies_fail_a_drain`,
`unrecorded_copies_of_a_dead_node_fail_its_drain_and_outlast_a_plain_removal`,
`release_keeps_pinned_bytes_without_an_index`, `restored_backup_deletes_pinned_copies.py`.
