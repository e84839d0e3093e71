# Bug AI5: `cep status` shows the last snapshot as current

**Found by.** The model tester `check-raft`.

**Symptom.** After a restart of all replicas, and until there is a leader, it lists forgotten nodes and removed versions, or nothing.

**Cause.** `get_cluster_status` takes the overview of a replica that has applied nothing since its start.

**Open.** `status_shows_snapshot_after_restart.py` is expected to fail. No fix was tried. One would omit the overview of such a replica.
