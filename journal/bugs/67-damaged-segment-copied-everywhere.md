# One damaged group made a drain copy its segment to a further node in every pass

**Found by.** The model tester `replication`.

**Symptom.** A drain of 32 MiB with one changed byte stored 160 MiB, and each rerun more.

**Cause.** Each pass asked for the missing group again, and chose the node that had received the least.

**Fix.** Among otherwise equal targets, the node with the most of those segments comes first. It asks the sources for
the missing groups, and downloads only if one has any.

**Alternatives.** Remembering the missing groups across passes would have ended the retries that outlast the restart of
a source, and would not have helped a rerun.

**Tests.** `group_without_a_source_is_retried_on_the_node_that_has_the_rest_of_its_segment`,
`drain_copies_damaged_segment_to_every_node.py`.
