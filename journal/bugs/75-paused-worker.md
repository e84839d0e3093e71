# A worker that was paused while it connected exited with 4

**Found by:** A model tester (`record`).

**Symptom.** "No answer from a scheduler leader" directly after a pause of 25 s.

**Cause.** The waits for a leader and for the acknowledgement used elapsed time.

**Fix.** They use a stopwatch that counts at most 1 s between two readings.

**Cost.** None.

**Tests.** `pause_does_not_use_up_a_limit`, `record/worker_paused_at_startup_exits.py`.
