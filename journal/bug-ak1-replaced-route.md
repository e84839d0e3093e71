# Bug AK1: a route was replaced during a short outage

**Found by.** A model tester (`check-routes`), in the fix of AA1.

**Symptom.** 16 workers shared one route, whose holder reset connections for 5 s. 6 or 7 of the 8 routed workers exited
with 3 after that.

**Cause.** A waiting worker replaced a stage 6 s after it had failed. Its owner had excluded that node, and had no stage
left that could recover.

**Fix.** A failed stage stays for 30 s, by which its worker has normally recovered or ended. All 16 complete in 4 of 4
runs.

**Open.** If the route's downlink is the saturated one, 3 routed workers exit with 3, about 8.5 s after the outage began (2 of 3
runs). The tester saw that on 48b1ed0 too. By reading, their reports are already confirmed, so 8 s without a byte or a working
route end them. It was found too late for a fix.

**Cost.** A worker can wait 30 s for the place of a stage that has failed, or has hot data.

**Tests.** `record/short_route_outage_ends_requests.py`.
`record/congested_route_outage_ends_requests.py` fails intermittently.
