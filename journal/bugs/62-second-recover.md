# A second `cep recover` was refused

**Found by.** The model tester `scheduler`.

**Symptom.** "only 1 of 3 replicas would remain", long after the first lost replica was replaced.

**Cause.** Exclusions accumulated.

**Fix.** An override replaces earlier ones if no majority would remain with them.

**Tests.** `a_later_override_can_wait_for_a_peer_that_an_earlier_one_excluded`, `second_recover_is_refused.py`.
