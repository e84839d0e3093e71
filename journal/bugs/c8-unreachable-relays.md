# A worker that was cut off from many relays or caches never completed (also C9)

**Found by:** A model tester (`core`).

**Symptom.** A hang with 60 relays, and 54 s with 24 caches, although the holder was idle.

**Cause.** Failures were remembered per source for a few seconds, so there was always another healthy relay.

**Fix.** After 2 consecutive failures of any relays the planner uses an idle holder, and after 8 any holder. The downloads take 11.6 and 10.1 s. A planner test passed without the fix too, and was dropped.

**Cost.** For up to 30 s, such a worker loads the holder although a relay might have served it.

**Tests.** `core/unreachable_relays_hang_download.py`, `core/unreachable_caches_stall_download.py`.
