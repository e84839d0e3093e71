# Bugs K26 and K61: a partition behind relays was reported late

**Found by:** The chaos checker, in the episode `relay-only`.

**Symptom.** A worker that was cut off from a running holder reported after up to 35.5 s. In a run on 7ae4301, one completed through its relay after 38 s without any report.

**Cause.** Heartbeats count as evidence until a connection fails, and a worker that relays serve opens none to the holder.

**Fix.** Once a relay has answered and the request is 3 s old, the worker pings up to 8 needed holders that have sent it no response. An error counts like that of a pull, so a timeout makes every holder suspect. The checker counts the 30 s from the start again, and no longer from the first socket.

K46 stays: a partition that begins later, or that hides only other holders than those 8, counts from the first attempt to cross it. Periodic pings of all holders would be 300,000 connections per second for 6,000 workers and 400 holders (computed).

**Cost.** Up to 8 pings per relayed request that lasts over 3 s.

**Tests.** `worker_that_starts_with_a_relay_reports_a_partition_from_its_holder`, and the episode. The checker's test `partition_counts_from_the_first_observed_connection` became the stricter `first_connection_does_not_postpone_the_report_of_a_partition`, and a first socket after 31 s no longer excuses a missing report.
