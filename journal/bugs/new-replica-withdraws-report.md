# A replica on a dead holder withdrew a true report

**Found by:** The fault simulator, in 1 of 30,000 seeds (7,411,847).

**Symptom.** No report was open 30 s after a loss.

**Cause.** A holder got a replica at 7 s and died at 9 s. The worker had no leader, needed nothing else from that holder, and so did not probe it. When a leader named the replica at 36 s, the report was withdrawn until two probes had failed. Only a holder that was new to the worker inherited the failed probes of the others.

**Fix.** Every holder that gains unsupported bytes and has had no evidence for 20 s inherits them. It is probed at once, and its earlier errors confirm nothing.

**Cost.** Status 3 then needs two further errors, or 12 s of further silence.

**Tests.** `report_stays_when_a_dead_holder_of_finished_bytes_gains_a_replica`, and the seed in `replica_that_is_added_and_lost_without_a_leader_is_reported_in_time`.
