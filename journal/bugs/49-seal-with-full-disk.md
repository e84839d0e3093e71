# Bug 49: a seal succeeded although its holder could not serve

**Found by.** The model tester `publishing`, with
`tests/faults/publishing/seal_with_full_node_disk_is_never_reported.py`. This file covers the node and the seal.

**Cause.** The leader only logged a failed binding, and the node answered `Unready` for as long as it failed.

**Fix.** Before the commit, each node allocates and frees about the space of its bindings, so the version stays open. A
binding that fails all the same makes `seal` exit with 1, also when repeated, and the node answers `NotHeld` until a
retry succeeds. The leader's limit of 60 s on that wait is gone, because the node has its disk timeout.

**Cost.** Sealing a sealed version takes 10 s if one of its holders is down.

**Test.** `seal_fails_until_its_holder_can_store_the_hashes` in the cluster tests, and
`failed_binding_is_a_definite_absence_until_a_later_one_succeeds` in `cep-store`.
