# N11: a failed publication on a dead node prevented the seal

**Found by.** The model tester `check-nodes`, with `failed_publication_on_dead_node_blocks_seal.py`.

**Cause.** After the fix of K14, the log knew of the start, and only the node knew of the failure.

**Fix.** A publisher that fails with a reachable leader also removes its start from the log.

**Alternatives.** If the leader did so itself after a failed task, it would hide a publisher that has died with its
host.

**Cost.** One log entry for a failed publication.

**Test.** `seal_does_not_need_the_node_of_a_failed_publication` in the cluster tests.
