# Bug AA11: an unreachable replica hid the damage of the other

**Found by.** A model tester (`core`).

**Symptom.** A stream could not reach one replica, and the other had lost a file beyond its window. No report came in 90
s.

**Cause.** With a leader, a worker asked only about lost cells, and the leader still had a holder for these.

**Fix.** A worker that lacks evidence for any holder also gets the damage IDs, and asks those holders. The report comes
after 23 s. Simulator seed 7,405,963 with streams then showed an older defect: a holder that was needed again was
reported at once, for probes that had failed before its return. It now needs one new failed probe.

**Cost.** Such a worker connects to each of its holders that has damage in any version. A holder that is needed again is
reported up to 3 s later.

**Tests.** `stream_reports_damage_whose_other_replica_it_cannot_reach`, `probes_that_failed_long_ago_cause_no_report`,
`record/unreachable_replica_hides_deleted_files.py`.
