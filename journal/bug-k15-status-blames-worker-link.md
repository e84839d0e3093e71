# K15 (open): `cep status` names the worker's link when the rack's link is the limit

**Found by.** The link model; see `status-page.md`. 65 of 159 samples behind a saturated rack blame the worker's own
link.

**Cause.** Capacities are estimated from the highest rates, so both links look full at a steady rate. The leader is not
given the real ones.

**Failed attempt.** Naming both links when both look full left 4 wrong samples of 158. In a rack with spare capacity, 42
of 44 samples then named the rack too, and the existing test had to be weakened. That change was undone.

**Test.** `saturated_rack_is_never_blamed_on_its_workers`, which is expected to fail.
