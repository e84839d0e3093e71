# A node at its connection limit was reported

**Found by:** A model tester (`core`).

**Symptom.** Most of 300 workers reported a healthy node with 48 connections.

**Cause.** The node closed connections whose pulls were waiting, and each closure was a failed pull.

**Fix.** A ping reply says that the node has closed a connection in use, and then cancels the failed pulls.

The first fix stopped accepting until a connection was unused. A model tester (`check-detector`) showed that pings then waited in the listener's queue too, so new workers exited with 3 whenever heartbeats did not count.

**Cost.** While a node is at its limit, a path to it that drops only large packets causes a stall and no report.

**Tests.** `holder_that_closes_connections_at_its_limit_is_not_reported`, `core/node_connection_limit_causes_false_reports.py`.
