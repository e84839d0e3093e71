# Bug AI5: `cep status` showed the last snapshot as current

**Found by.** The model tester `check-raft`.

**Symptom.** After a restart of all replicas, and until there was a leader, it listed forgotten nodes and removed versions, or nothing.
So did the status page and the metrics.

**Cause.** A replica built its overview from the applied state, which is its snapshot until a leader commits an entry.

**Fix.** A replica has no overview until it has been ready once, in the sense of `/ready`. One that has only lost its leader keeps it.
On the wire, an absent overview is one without request counts, so the protocol is unchanged.

**Cost.** Five keys of `cep status --json` can be null. That includes the case without any answer, in which they were empty.

**Tests.** `status_shows_snapshot_after_restart.py`, `status_without_a_leader_has_no_overview_after_a_restart`,
`page_does_not_show_an_unknown_overview_as_empty`.
