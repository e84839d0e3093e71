# Commands did not wait 20 s for a leader

**Found by.** The model tester `scheduler`.

**Symptom.** `replicate` waited 59 s for a paused leader, and `replace-scheduler` exited with 1 at once.

**Cause.** The silence counted only once the connection had closed. `replace-scheduler` asked each replica once.

**Fix.** A call ends when no byte has arrived during its remaining budget of running time. `replace-scheduler` asks all
replicas for 20 s, and then exits with 4.

**Tests.** `call_to_a_paused_leader_times_out_before_its_connection`,
`replaced_leader_returns_to_its_former_address_in_a_rebuild`, `call_waits_60_s_for_paused_leader.py`,
`replace_scheduler_does_not_wait_for_leader.py`.
