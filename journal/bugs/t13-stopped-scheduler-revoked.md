# A stopped scheduler's name could be revoked

**Found by.** The model tester `operator`.

**Symptom.** The revocation succeeded if the leader had restarted since that stop.

**Cause.** Only connections told a replica the names of the others.

**Fix.** The leader commits them.

**Tests.** `name_of_a_stopped_scheduler_is_refused_by_a_leader_that_has_never_seen_it`,
`absent_scheduler_name_is_revoked.py`.
