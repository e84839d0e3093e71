# A node at its connection limit was reported

**Found by:** A model tester (`core`).

**Symptom.** Most of 300 workers reported a healthy node with 48 connections.

**Cause.** The node closed connections whose pulls were waiting, and each closure was a failed pull.

**Fix.** A ping reply says that the node has closed a connection in use, and then cancels the failed pulls.

The first fix stopped accepting until a connection was unused. A model tester (`check-detector`) showed that pings then waited in the listener's queue too, so new workers exited with 3 whenever heartbeats did not count.

**Cost.** While a node is at its limit, a path to it that drops only large packets causes a stall and no report.

**Tests.** `holder_that_closes_connections_at_its_limit_is_not_reported`, `core/node_connection_limit_causes_false_reports.py`.

**Open again.** At 057be4fc the script failed in 5 of 6 runs: one of the 300 workers reported the node, and the downloads took 213 to 229 s. The run that passed took 118 s.
It passed in 3 of 3 runs with `order_unshared=true`, which has fewer workers pull at once, and in one run of 8dccc11 (108 s). So that order had hidden a regression since
8dccc11. It is not traced. The listener now ends a connection by dropping a task of the executor, and the send queue orders responses by share; both are untested suspects.
