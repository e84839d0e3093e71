# `--wait-for-holders` had one timer, and ended with status 4

**Found by:** A model tester (`worker`).

**Symptom.** Status 3 14 s after the second of two outages was reported; status 4 when the wait was not below the stall timeout.

**Cause.** The wait began with the first report, and the stall timeout applied at the moment that it ended.

**Fix.** Each range has its own time of report, and the wait counts from the newest. The stall timeout applies again 25 s after a wait, in which the report ends the request or a returned holder delivers.

**Cost.** None.

**Tests.** `age_of_a_report_is_that_of_its_newest_range`, `wait_for_holders_outlasts_the_stall_timeout_and_then_ends`, and the two scripts of the bug.
