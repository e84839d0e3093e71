# A request that other nodes could carry ended as unavailable (also C2)

**Found by:** Model testers (`record`, `core`).

**Symptom.** Streams exited with 3 between two stages. A stage that could not reach the holder was never replaced.

**Cause.** The planner staged only after a failure that it could not reassign, forgot which nodes had failed, and ignored a stage's own failures. The worker did not know that a route was being tried.

**Fix.** The leader maintains the routes of such a worker periodically, keeps a node that works, avoids failed ones for 120 s, and tells the worker. The worker then waits up to 60 s for a byte. A route still starts only after two failures at each replica.

**Cost.** A worker that is cut off from all nodes of a large cluster exits about 68 s after its last byte. Its report is on time.

**Tests.** `request_waits_for_a_limited_time_while_the_leader_tries_other_routes`, `replaces_a_stage_that_cannot_reach_the_holder`, and the scripts of both bugs.
