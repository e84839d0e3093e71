# Bug AA13: a call without a thread confirmed the loss of a healthy file

**Found by.** A model tester (`core`).

**Symptom.** A node at its thread limit had 8 blocked files. A request for a file on a healthy disk exited with 3 after
78 s.

**Cause.** A call that no thread had started for 65 s counted as blocked, and that reply confirms a loss.

**Fix.** Such a call is answered with "not ready", which is reported but confirms nothing. The tester's script expected
the download to complete while the other disk was blocked. No read is possible without a thread, so it now requires
completion once one is free.

The report still took 72 s. Since that answer confirms nothing, it is now given after 12 s, and the report comes after 24 s.

**Cost.** A node whose threads do not start for 24 s for another reason is reported too, temporarily. `core/starved_holder_ends_requests.py`
had no report. While the threads stay blocked, a request ends with 4.

**Tests.** `call_without_a_thread_does_not_make_its_file_blocked`, `record/thread_limit_spreads_blocked_disk.py`,
`record/thread_limit_delays_report.py`.
