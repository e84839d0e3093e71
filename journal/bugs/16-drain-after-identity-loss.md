# After a damaged `identity`, a drain copied nothing and exited with 0

**Found by.** The model tester `replication`. The model tester `operator` found the same for a replica that a restored
backup lacks (T2).

**Symptom.** The node had the only copy, and the version was lost with it. `cep get` failed even before, or waited
without a report (bug 50).

**Cause.** A drain listed the placement and never asked the node. A node recorded only its pinned copies again, and only
at its start.

**Fix.** A node records all its bound segments after each attachment to a leader. A drain ends by having the node do so,
lists the placement again, and starts over if that has grown. It fails if the node has pinned copies of a version that
the catalog has lost. If the node cannot be asked, the drain succeeds only if no version has unavailable bytes.

**Alternatives.** A mirror of `identity` would have covered this trigger, but no other way in which the placement falls
behind the disks.

**Cost.** One call for each version and node after an election; it writes to the log only if something is missing. The
drain of a dead node exits with 1 while any version has unavailable bytes, even unrelated ones. A replica whose `cep
publish` was interrupted after the node had bound it is recorded later.

**Tests.** `node_with_a_new_identity_serves_and_drains_its_published_files`,
`draining_node_records_the_pinned_copies_and_replicas_that_a_backup_lacks`, `drain_after_identity_loss.py`,
`get_hangs_after_identity_loss.py`.

The model tester `check-nodes` broke the first fix (N3): it ignored the pinned copies in `orphaned/`. They now fail the
drain too. `two_versions_with_one_id_replace_each_other_without_loss` and `drain_ignores_orphaned_copies.py` show it.
So do the parts of an open version, which the catalog lists under the node's former ID (N10,
`drain_ignores_open_parts_after_identity_loss.py`).

Two leads of that tester were fixed as well. Published files of a lost version fail the drain, as pinned copies do. A report
leaves out the older copies that its check has skipped (`report_does_not_count_a_copy_that_its_check_has_skipped`).

The model tester `check-repairs` broke the rule for a node that cannot be asked (J4): the only copies of a lost version
make no version unavailable. Such a drain now always exits with 1, after it has copied what it can and retried for 15 s.
That includes the drain of a dead node, which used to exit with 0. `drain_ignores_failed_listing.py` and
`unrecorded_copies_of_a_dead_node_fail_its_drain_and_outlast_a_plain_removal` show it.

One case stays open: [a removal that a node has missed before the upgrade](n12-missed-removal-before-upgrade.md).
