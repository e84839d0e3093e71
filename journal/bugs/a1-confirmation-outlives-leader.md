# Bugs A1 and A2: a confirmation outlived its leader

**Found by:** A model tester (`core`).

**Symptom.** A1: an election ended 4 of 4 streams that another node was carrying with status 3. A2: a worker without a leader exited with 3, 49 s after its lost bytes had been published on a reachable node.

**Cause.** One list of holders since the loss confirmed a report for good. A new leader also knew nothing of a worker's failed paths.

**Fix.** A report is confirmed only while a leader has spoken in the last 3 s. A new session, and cells that leave the leader's list of lost ones, need a new list of holders. Each leader gets the unreachable holders ([bug 38](38-routes-through-stages.md)).

**Cost.** A request whose leader fails between the report and its last available byte waits for the next leader, or ends with status 4.

**Tests.** `confirmation_ends_with_the_leader_that_has_named_the_holders`, `record/staged_stream_ends_as_unavailable.py`, `record/stale_holder_list_confirms_loss.py`.
