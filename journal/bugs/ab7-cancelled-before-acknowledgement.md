# A stream that was closed before its acknowledgement stayed active

**Found by.** The model tester `clients`.

**Cause.** The leader had committed the request, but the worker sends an outcome only after the reply.

**Fix.** A cancelled stream or read waits in the background for that reply, up to 5 s. After that the leader abandons the request as before.

**Test.** `python/closed_streams_leave_active_requests.py`.
