# AN1: the failure of a source forgot blocks that were being stored

**Found by.** The model tester `core`.

**Symptom.** After the crash of a holder during a download above 100 MB/s, status 3 reported 1 to 2 MiB that were in the partial output, in 10 of 16 runs.
With relays that exit, `received_bytes` exceeded `requested_bytes`.

**Cause.** A fast source has two connections. The first that failed waited only for its own writes, and then ended the accepted pulls of both.

**Fix.** The connections of a source share one tracker of their responses. A failure closes it and waits for it.

**Cost.** The failure is handled after the writes of both connections.

**Tests.** `record/closed_connection_repeats_stored_block.py` and `record/holder_crash_reports_stored_bytes.py`. The second needs that rate, and
did not show the bug on an overloaded machine.
