# A refused replica of a child partly stayed

**Found by.** The model tester `storage`.

**Symptom.** A publication into a sealed child exited with 2, but the node kept the layers before the differing one. A drain counted them, and the bytes were
lost when the owner deleted the refused directory.

**Cause.** The node bound one layer after another, and all of them before the publisher knew its outcome.

**Fix.** The node verifies all layers and stores them as one pending replica, which only the confirmation of the publisher turns into bindings. See [pending
replicas](../pending-replicas.md).

**Tests.** `refused_replica_of_child_counts_as_copy.py`, `interrupted_replica_counts_as_copy.py`,
`replica_is_served_only_if_its_publisher_confirms_it`.
