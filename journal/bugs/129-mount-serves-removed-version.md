# Bug 129: a mount or gateway serves cached bytes after a removal or revocation

**Found by.** A tester, which is a model. They did so for 54 s beside a paused former leader, in an outage that began 20 s after the change, for as
long as a link was congested, and for 25 s while page faults waited.

**Cause.** The client preferred an open link to a leader over the rejection by a majority, and forgot a rejection when the replicas stopped. A
version was queried only during its use, and a query was cancelled after 2 s. A waiting read checked its version only at its start, and the
invalidation of pages waits for reads.

**Fix.** A final rejection by a majority holds until a leader accepts the credential. An idle version is queried when the leader announces a removal.
The first fix queried each used version every 2 s forever, which would have grown with the versions of all mounts. Queries overlap, and a late answer
applies. A refusal ends the waiting reads.

**Test.** `paused_former_leader_hides_revocation_from_mount.py`, `idle_mount_serves_removed_version_in_later_outage.py`,
`congested_link_hides_removal_from_mount.py` and `waiting_page_delays_invalidation_of_removed_version.py` in `tests/faults/credentials`.
