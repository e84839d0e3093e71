# A request that other nodes could carry ended as unavailable (also C2)

**Found by:** Model testers (`record`, `core`).

**Symptom.** Streams exited with 3 between two stages. A stage that could not reach the holder was never replaced.

**Cause.** The planner staged only after a failure that it could not reassign, forgot which nodes had failed, and ignored a stage's own failures. The worker did not know that a route was being tried.

**Fix.** The leader maintains the routes of such a worker periodically, keeps a node that works, avoids failed ones for 120 s, and tells the worker. The worker then waits up to 60 s for a byte.

A route still started only after two failed assignments at each replica, one after another, while the worker probes all replicas at once. With 16 replicas, a download and a stream exited with 3 after 22.1 s. The worker now sends the leader the holders whose probes have failed. The leader starts a route at once and echoes the list, and a partition confirms no report before that echo, so there is no race left between the two. They complete after 16.9 and 30.5 s. A new leader gets the list again, and its own 60 s. This also fixed A7 of the model tester `core`, a worker cut off from a rack of 40 holders: it completes after 14.9 s (`record/rack_partition_ends_download.py`).

**Cost.** A worker that is cut off from all nodes of a large cluster exits about 68 s after its last byte. Its report is on time.

**Tests.** `request_waits_for_a_limited_time_while_the_leader_tries_other_routes`, `replaces_a_stage_that_cannot_reach_the_holder`, `partition_ends_a_request_only_after_the_current_leader_has_looked_for_routes`, `record/many_unreachable_replicas_end_request.py`, and the scripts of both bugs.
