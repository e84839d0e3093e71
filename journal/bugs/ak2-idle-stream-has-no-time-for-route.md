# Bug AK2: a stream that continued had only 3 s for a route

**Found by.** A model tester (`check-routes`).

**Symptom.** A blocked stream was cut off from its holder. If its consumer continued during a restart of the holder or
of the route, it exited with 3 after 3 s.

**Cause.** The new ping of an idle stream confirmed its report before any route was tried, since routes serve only cells
in the window.

**Fix.** While a holder may be running, a stream ends no sooner than 20 s after its window has moved. 5 of 5 runs pass,
two of them with restarts. Undoing the fix of AH3 instead left 2 of 4 runs failing.

**Cost.** Such a stream gets status 3 up to 17 s later.

**Tests.** `record/routed_streams_end_after_short_outage.py`.
