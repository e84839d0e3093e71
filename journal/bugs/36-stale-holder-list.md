# A loss was confirmed from a stale holder list

**Found by:** Model testers (`worker`, `replication`, `record`).

**Symptom.** Status 3 without a leader, although a drain had put the bytes on a live node.

**Cause.** Confirmation did not depend on the age of the list, and the saved state lacked the segments of holders that were learned later.

**Fix.** A report is confirmed only for positions whose holders a leader has named since they lost their support. The `holders` file has a second record with each holder's segments; older files, which lack it, still load.

Five tests expected a confirmation without a leader, which is this bug. Four in `worker/tests/availability.rs` now require an unconfirmed report within the same time, and the confirmation within 1 s of a leader. `batch_with_an_unavailable_read_needs_no_scheduler_after_its_acknowledgement` expects the error for an unconfirmed loss.

**Cost.** Without a leader, a true loss is reported on time, but ends with status 4 or `RetryError`. Each loss costs one fetch of the request's records.

**Tests.** `request_without_a_leader_waits_for_the_holder_that_a_leader_names`, and the three scripts of the bug.
