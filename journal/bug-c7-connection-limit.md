# A node at its connection limit was reported

**Found by:** A model tester (`core`).

**Symptom.** Most of 300 workers reported a healthy node with 48 connections.

**Cause.** The node closed connections whose pulls were waiting, and each closure was a failed pull.

**Fix.** A node closes only a connection that has been unused for 10 s. Further ones wait in the queue of its listener. All 300 complete without a report.

**Cost.** A worker beyond the limit gets nothing until another is done, and can reach its stall timeout.

**Tests.** `core/node_connection_limit_causes_false_reports.py`.
