# AP1: a drain over a slow link reported intact bytes as lost

**Found by.** The model tester `operator`.

**Symptom.** The drain of 10 MiB at 1 Mbit/s exited with 3.

**Cause.** The timeout of 20 s applied to a whole frame of 1 MiB.

**Fix.** It starts again whenever a part of the frame has arrived. That drain now succeeds after 88 s.

**Cost.** A source that becomes silent within a frame is left after up to 36 s of silence.

**Test.** `replication/slow_source_link_fails_drain.py`.
