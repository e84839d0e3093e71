# Bug R4 (open): a true report is withdrawn while its holder is busy

**Found by:** A model tester (`check-routes`), also on 7ae4301.

**Symptom.** Behind a path that drops large packets, and with a saturated holder, a report was withdrawn for 17 to 19 s at a time. No byte arrived, and the request still ran after 90 s.

**Cause.** Probably the reply to a probe, which counts as evidence while the probing pull waits in the holder's queue.

**Fix.** None was tried. That rule keeps a healthy holder with a long queue from staying reported.

**Tests.** `record/busy_holder_withdraws_true_report.py`, expected to fail.
