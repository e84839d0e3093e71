# Bug 27: an empty time slice returned the dates before its start

**Found by.** The model tester `python`, with `tests/faults/python/empty_time_slice_returns_other_dates.py`.

**Cause.** Every empty slice was repeated with its bounds exchanged. A partial date is a period, so `slice("2020",
"2020-07")` is another range, and not the reverse one.

**Fix.** The bounds are exchanged only if neither period contains the other bound. No attempt failed.

**Cost.** On a descending time coordinate, such bounds must be in the order that xarray needs.

**Test.** `test_bounds_are_exchanged_only_if_their_periods_are_disjoint`.
