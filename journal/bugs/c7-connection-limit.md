# A node at its connection limit was reported

**Found by:** A model tester (`core`).

**Symptom.** Most of 300 workers reported a healthy node with 48 connections.

**Cause.** The node closed connections whose pulls were waiting, and each closure was a failed pull.

**Fix.** A ping reply says that the node has closed a connection in use, and then cancels the failed pulls.

The first fix stopped accepting until a connection was unused. A model tester (`check-detector`) showed that pings then waited in the listener's queue too, so new workers exited with 3 whenever heartbeats did not count.

**Cost.** While a node is at its limit, a path to it that drops only large packets causes a stall and no report.

**Tests.** `holder_that_closes_connections_at_its_limit_is_not_reported`, `core/node_connection_limit_causes_false_reports.py`.

## The second time

At 057be4fc the script failed in 5 of 6 runs: one of the 300 workers reported the node, and the downloads took 213 to 229 s. In two runs of 4cb6b50 on a busier machine, several did. It passed in one run of 8dccc11 (108 s),
and with `order_unshared=true`, which has fewer workers pull at once.

**Trace.** The node's counters showed 130 to 140 accepted connections per second for the whole run, so a connection lasted 0.35 s, and 32% of the link was payload.
The holder monitor had replaced the fix above, and nothing took its place: a closure was an error, after which only strong evidence counts, and the next connection was
often closed before its response too. Every reply was prompt, so the workers had few late answers to report, and the throttle did not hold.

**Wrong guesses.** Neither the executor's tasks nor the order of the send queue had to change. Which commit has let more workers pull at once was not bisected.

| Option | Result |
|---|---|
| Protect each connection for some seconds, and let the others wait in the listener's queue | Not built. The waits would be late answers, but without a leader, 300 workers and 48 connections of 4 s make a cycle of 25 s, and pings wait too |
| Refuse new connections before the handshake | Not built. It needs a retry timer in the pool, and a second rule for rotation |
| Take any closure of an answering connection for a late answer | Not built. A crash looks the same, and would throttle a dead node |
| **The node says that it evicts the connection** | One message. It is a refusal, which was strong evidence already, and the worker reports it like a late answer. The monitor is unchanged |

**Result.** 6 of 6 runs pass, in 101 to 121 s on a busy machine. The node accepts 3 to 15 connections per second and has about 30, and 93% of the link is payload.
The two effects of the message were not measured separately.

**Limits.** The message is lost if the socket is full, or if a reset overtakes it. Without a leader nothing limits the receivers, and that case was not run.
