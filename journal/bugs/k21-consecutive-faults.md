# Bugs K21, K22 and K25: single late reports in chaos runs

**Found by:** The chaos checker, once or twice each in about 25,000 faults.

**Symptom.** Reports after 30.3 to 31.6 s (K21), and none within 33.4 s (K22). A Python read behind a path that dropped large packets gave no message for 32 s, and then completed (K25).

**Cause.** Unknown: the records are gone, and a chaos seed does not repeat its timing. We instead ran every pair of seven faults of one holder against the detector, with the change at ten times. That found two ways to such a report.

1. An outage was recorded only with the second probe. A holder that was paused for 19 s, and then lacked the bytes, was reported after 32 s.
2. A holder returns with a fault that only a pull reveals. One that was dead for 13 s, and whose path then dropped large packets, was reported after 34 s.

K25 may be no defect: a call that receives any byte logs no stall, and the checker cannot see that byte (K63).

**Fix.** The first failed probe starts the outage. The second case is open; it is K45 and K46 after an earlier fault. Dating a failed pull back to the start of that outage would fix it, but two short restarts of a holder would then end a request with status 3.

**Cost.** None.

**Tests.** `holder_whose_fault_changes_is_reported_in_time`, and for the open case `holder_that_returns_with_a_hidden_fault_is_expected_to_be_reported_late`.

## Later chaos runs on an overloaded machine

| Seed | Violation | Finding |
|---|---|---|
| 270109, 270110 | A blocked disk was reported after 33.3 and 34.7 s | The checker counts from the fault, and the record lacks the first read. The first run predates the fix of Z4 |
| 270110 | A starved rerun reported only part of a loss | Not traced. The rest may have been resumed bytes that it was still verifying |
| 270110 | Python calls raised after 39 to 46 s | In the three that were read, the report was logged after 13 to 17 s, and the exception waited for a leader (bug A2). The checker times only the exception |

## Seed 8101 again

We reran K21's seed on bdf552b for 9 minutes with Python, but with 6 clusters, not 28, on a busy machine. 5,057 faults and 12,755 requests gave one violation, a report after 34.5 s, so K21 stays open. Seed 8102 on 2656bc8 had none in 1,683 faults.

The holder restarted with an empty disk at 0 s, and the schedulers had no quorum from 3 to 12 s. The worker, which was receiving other bytes, was itself cut off at 14 s, and reported 20.6 s after that. It had probably not yet asked for those bytes, so the second fault started a new wait. The record has no pulls to confirm that. `loss_before_a_partition_is_expected_to_be_reported_late` shows such a sequence.

In the scenarios of the open case, a holder that returns behind a path that drops large packets is reported up to 43 s after its outage began, and one with a blocked disk up to 34 s after. Dating back cannot close it: after an outage of 20 s, the kernel alone needs 10 more. Only a report of every returned holder until its first response could, which was bug K10.
