# One damaged block under a probe ended an update

A tester, which is a model, found it in the fix of bug 176. The update exited with 3 after 256 bytes, and neither fetched nor reported 25 MB.

**Cause.** That fix made a comparison wait for its probes without a limit, which is right only if the compared bytes are unavailable too.

**Fix.** The worker abandons the comparison of one segment if the loss of all its missing bytes is confirmed, and a holder serves some of the compared
ones. It then fetches them. A dead holder still abandons nothing. Other probes would save bytes, but each could hit the damage and cost another report delay.

**Test.** `update_stops_at_damaged_probe.py`.
