# AN4: bytes that waited for the output's disk ended a request as unavailable

**Found by.** The model tester `core`. e2b03d5 does not have it.

**Symptom.** Writes blocked for 35 s, and the holder died after it had sent everything. Status 3 listed all bytes of a complete output.

**Cause.** Since the fix of bug 51, the detector runs while a response is being written, and its bytes count as missing.

**Fix.** A report ends no request while an accepted response is undelivered.

**Rejected.** Removing those bytes from the report: each response to a probe of a damaged range would withdraw a true report.

**Cost.** The bytes can still be in a temporary report, like those that a relay is delivering. If a timeout expires while writes
are blocked and a loss is reported, the status is 4, not 3.

**Tests.** `report_does_not_end_a_request_while_a_response_is_being_stored`; `core/slow_write_reports_received_bytes.py`.
