# Bug AK1: a route was replaced during a short outage

**Found by.** A model tester (`check-routes`), in the fix of AA1.

**Symptom.** 16 workers shared one route, whose holder reset connections for 5 s. 6 or 7 of the 8 routed workers exited
with 3 after that.

**Cause.** A waiting worker replaced a stage 6 s after it had failed. Its owner had excluded that node, and had no stage
left that could recover.

**Fix.** A failed stage stays for 30 s, by which its worker has normally recovered or ended. All 16 complete in 4 of 4
runs.

**Second cause.** If the route's downlink was the saturated one, 3 or 4 routed workers still exited with 3, about 8.5 s after
the outage began (4 of 4 runs). Two resets make a stage count as failed, and only a whole assignment ends that. The reports were
already confirmed, so 8 s without a byte or a route ended them.

**Second fix.** The leader keeps announcing a route while a stage fails to reach the holders, but a stage of its node has
received bytes within 20 s. All 16 complete in 4 of 4 runs, in one with dropped packets, and in one with an outage of 15 s.

**Cost.** A worker can wait 30 s for the place of a stage that has failed, or has hot data. If a working route loses its holder
for good, status 3 comes after 27 s, not 9. If its node still receives bytes of other holders, the worker's limit of 60 s applies.

**Tests.** `record/short_route_outage_ends_requests.py`, `record/congested_route_outage_ends_requests.py`,
`workers_wait_for_a_route_that_has_recently_received_bytes`, `wait_for_a_route_that_does_not_recover_times_out`.
