# Bug D1: a route ended when its holders attached again

**Found by:** A model tester (`check-detector`), in the second fix of bug 38.

**Symptom.** 7 of 8 streams that another node carried exited with 3 when their holders restarted, or attached to a new leader after the worker.

**Cause.** The planner translated a worker's unreachable nodes into its own keys once, and each attachment has a new key. No route is pending while a holder is detached either.

**Fix.** The planner keeps the node IDs. A worker that has had a route waits, at first within the same 60 s (see R2), while such a holder sends heartbeats but its cells are lost, and for 8 s after each attachment.

**Cost.** If such a holder has died, status 3 comes 8 s after a replica has confirmed its silence.

**Tests.** `record/reattached_holders_lose_route.py`.
