# A restart of the schedulers delayed a confirmation by a minute

**Found by:** A model tester (`record`), after K8 and K23.

**Symptom.** `RetryError`, or status 3 after 62 s, for a paused holder.

**Cause.** A replica that had never heard a holder always waited 60 s, in case the holder was starved in its handshake.

**Fix.** The replica sees that case: such a holder connects, and its handshake lasts. The 60 s now apply only within 12 s of a handshake of over 0.5 s. The script raises `UnavailableError` after 22.2 s. The heartbeat that aa2c7f9 added to `only_a_replica_confirms_the_report_of_a_paused_holder` (K59) is removed.

**Cost.** Any slow client of a replica brings its 60 s back.

**Tests.** That test, `replica_with_a_slow_handshake_confirms_an_unheard_holder_after_a_minute`, `record/rolling_restart_delays_confirmation.py`, `core/starved_holder_ends_requests.py`.
