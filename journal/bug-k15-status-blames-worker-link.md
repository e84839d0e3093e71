# K15: `cep status` named the worker's link when the rack's link was the limit

**Found by.** The link model; see `status-page.md`.

**How it showed.** 65 of 159 samples behind a saturated rack blamed the worker's own link.

**Cause.** Capacities are estimated from the highest rates, so both links look full at a steady rate. The leader chose one.

**Fix.** If both look full, the reason names both. Behind the saturated rack, 79 of 158 samples name the rack, 69 both, and 4
still only the worker's link. Telling the two apart would need the capacities, which the leader is not given.

**Cost.** In a rack with spare capacity, 42 of 44 samples now name both, where the worker's link alone was right.

**Test.** `the_leader_names_the_limiting_resource`, whose expectation for that rack changed accordingly.
