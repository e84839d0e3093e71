# Bug R4: a true report was withdrawn while its holder was busy

**Found by.** A model tester (`check-routes`), also on 7ae4301.

**Symptom.** Behind a path that drops large packets, and with a saturated holder, a report was withdrawn for 17 to 19 s
at a time.

**Cause.** The reply to a probe counted as evidence while a pull waited in the holder's queue.

**Fix.** Such a reply no longer withdraws the report of a path that passes pings; it only prevents a confirmation. With
that alone, the first report came after 30 s in 2 of 4 runs. Every pull after a failed one is now a test, which precedes
the queue: 4 of 4 runs had one report, within 22 s.

**Cost.** A false report under congestion lasts until a response arrives.

**Tests.** `probe_replies_do_not_withdraw_the_report_of_a_path_that_drops_large_packets`,
`record/busy_holder_withdraws_true_report.py`.
