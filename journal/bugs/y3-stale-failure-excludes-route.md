# Bug Y3: a node that was unreachable earlier lost its role as a route

**Found by:** A model tester (`check-last`).

**Symptom.** 3 of 16 streams exited with 3 when their only route was a node that they could not reach 21 s earlier. This was part of D3, which the second fix of R3 had reopened.

**Cause.** The first list after a healed partition had holders that were no longer probed. If such a node had a stage, the planner excluded it as a route for 120 s. A route that had really failed in an earlier partition was excluded for as long.

**Fix.** Only current evidence excludes a route; earlier failures rank it last. The worker lists those holders in a field of their own. A failed route is excluded only until the worker receives bytes or needs no route.

**Cost.** A worker that still receives other bytes tries failed routes again.

**Tests.** `holder_that_is_no_longer_probed_is_not_announced_as_currently_unreachable`, `node_that_was_unreachable_earlier_is_a_route`, `route_that_failed_in_an_earlier_partition_is_tried_again`, `record/stale_failure_excludes_route.py`.
