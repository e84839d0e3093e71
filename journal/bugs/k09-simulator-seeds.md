# Simulator seeds that failed (K9, K10, K24)

**Found by:** Long runs of the fault simulator.

**Symptom.** Intact leaves were reported (seed 1,194,217), a report stayed 10 s after a return (2,111,689), and one was late (1,102,378).

**Cause.** K9: two probes met corrupt leaves. K10: only a queued pull could show the return. K24: the model let an isolated holder open a connection to a new replica and queue heartbeats on it, which TLS does not allow.

**Fix.** K9: the holder verifies blocks after a failed proof (bug 53), in the model too. K10: a ping reply after a failed ping is evidence. K24: the model opens no such connection during a partition; no checker changed.

That change for K24 also removed every attempt to connect across a partition. A liveness link now starts with a handshake like any other connection, which a partition delays or times out, and carries messages only afterwards. K12 and K28 have [their own file](k28-superseded-pulls.md).

**Cost.** None.

**Tests.** `seeds_with_rare_faults_keep_every_promise`. A seed changes with the product (K69), so each case also has a scenario: `record/damaged_region_is_reported_late.py` (K9), `report_ends_when_its_holder_returns_although_its_pulls_are_queued` (K10), and `heartbeats_that_arrive_after_a_crash_do_not_delay_its_report` (K24).
