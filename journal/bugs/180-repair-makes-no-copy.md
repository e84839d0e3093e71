# Repair made no copy: a cut-off rack, and nodes that had died long ago

**Found by.** A tester, which is a model.

**Symptom.** With eight nodes in a rack that did not reach the source, there was no copy after 480 s. Three nodes that had died one at a time
suspended all repair once the target had been `none`.

**Cause.** A job made three attempts and a failure was forgotten after 60 s, so the far nodes were always preferred. Dead times were discarded
without a target and capped at the longest delay, and any later death joined a standing outage.

**Fix.** A failed download moves the next attempt to another location, and the jobs of a version prefer the nodes with the fewest failures. The
leader measures dead times without a target too, stores them each time they double, and suspends only nodes that have died within one delay of each
other. That costs an idle leader one listing of the nodes every 0.5 s.

**Tests.** `partitioned_rack_prevents_repair.py`, `long_dead_nodes_suspend_repair.py`, `a_later_single_failure_is_no_part_of_an_outage`,
`old_failures_are_no_outage_under_a_first_or_a_longer_delay`.
