# Bug Y3 (open): a node that was unreachable earlier can lose its role as a route

**Found by:** A model tester (`check-last`).

**Symptom.** 3 of 16 streams exited with 3 when their only route was a node that they could not reach 21 s earlier. This is part of D3, which the second fix of R3 has reopened. 7ae4301 fails too.

**Cause.** From reading: the first list after any healed partition, and not only that for a new leader, includes holders that are no longer probed. If such a node already has a stage, the planner excludes it as a route for 120 s.

**Fix.** None yet. Those nodes need a field of their own, which only ranks routes. The fix of R3 stays, since without it an election gave status 3 in 3 of 3 runs.

**Tests.** `record/stale_failure_excludes_route.py`, which fails intermittently.
