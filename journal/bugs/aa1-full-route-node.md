# Bug AA1: a full route counted as no route

**Found by:** A model tester (`core`).

**Symptom.** 24 workers were cut off from their holder, and one node reached both sides. 16 exited with 3 after 20 s.

**Cause.** A node has at most 8 stages and 512 MiB of them. The planner skipped a full node, and then had no route.

**Fix.** A worker without a route waits for its turn at such a node, as at a busy relay. Stages there that have been nobody's route for 30 s (see AK1) are stopped first. Otherwise, workers whose routes have all failed would wait for each other's stages without end.

**Cost.** A route can replace a stage of hot data. When more workers are cut off from all nodes than those have stages, status 3 comes only after each worker has had its turn, or the stall timeout comes first.

**Tests.** `workers_wait_for_a_node_that_is_full_of_routes`, `failed_routes_do_not_keep_a_node_full`, `record/full_route_node_ends_requests.py`.
