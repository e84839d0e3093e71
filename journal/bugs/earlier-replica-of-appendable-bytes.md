# A drain counted an earlier in-place replica of preserved bytes

**Found by.** The model tester `storage`.

**Symptom.** After an upgrade, a drain of the node with the copies of `--appendable` copied nothing. The next append rewrote the other node's replica.

**Cause.** A node [copies the preserved segments](replica-of-appendable-bytes.md) only when it adds a replica. One that preceded the catalog's record stayed in place, and counted.

**Fix.** The leader marks those keys as uncounted in each report of copies, so drains, replications and repair pin them. The status counts announcements, and still includes such a replica.

**Test.** `drain_counts_earlier_replica_of_appendable.py` reaches the same state through a restore, since the old release of the fault tests has no `--appendable`.
