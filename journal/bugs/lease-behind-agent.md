# A lease did not pass while an agent served the client

**Found by:** A model developer; it was a known issue with an ignored test.

**Symptom.** A Python read of a dead holder's bytes raised `RetryError` in place of `UnavailableError`, if the client had heard of that holder before it used an agent.

**Cause.** The end of a lease was in the monitor's running time, which stops while the monitor is idle.

**Fix.** It is in real time. The stopped clock had also protected a paused worker from the first replica that answers afterwards, which may be the one that is cut off from the holder.
So for 3 s after a pause, an answer does not end a lease that was still running before it.

**Tests.** `lease_from_before_an_idle_time_delays_no_confirmation`, `first_replica_to_answer_after_a_pause_confirms_no_loss`.
