# A rebuild at a former address was refused

**Found by.** The model tester `scheduler`.

**Symptom.** The replica exited as replaced, and the others waited for it.

**Cause.** Recorded moves override the configuration, and a move needed a leader.

**Fix.** A replica records the move back if the caller has an empty disk, the configuration names its address, the
successor does not answer, and there is no leader. The caller recovers only through replicas that then refuse the
successor.

**Cost.** A backup at a former address is still refused, because it looks exactly like the replaced machine.

**Tests.** `replaced_leader_returns_to_its_former_address_in_a_rebuild`, `rebuild_at_former_address_is_refused.py`.
