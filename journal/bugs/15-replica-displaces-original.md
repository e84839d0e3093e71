# Bug 15: a replica displaced the original on its node

**Found by.** The model tester `publishing`, with `tests/faults/publishing/failed_replica_displaces_published_file.py`.
`get` exited with 3 although the original was intact.

**Cause.** A binding displaced every earlier copy of its segments, at any path. Likewise, a seal bound only the newest
of the overlapping parts of one node.

**Fix.** A published file displaces only copies at the same path and offset. A seal binds up to 8 files for each
segment. A read takes the newest copy that serves the most of the block, and avoids blocked files. A node does not bind
the replica of a publisher that has ended.

**Alternatives.** Dropping earlier copies whose files are missing would lose them whenever a file system is not mounted
yet.

**Cost.** The hashes of a moved file stay until `cep rm`, and its old path stays in the regular cycle of the monitor.

**Test.** `replica_in_another_file_leaves_the_original_served`,
`overlapping_parts_in_two_files_of_one_node_are_both_served` and `replica_of_a_publisher_that_has_ended_is_not_bound` in
`cep-store`.
