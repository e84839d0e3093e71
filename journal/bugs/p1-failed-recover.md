# Bug P1: a failed `cep recover` kept a replica from catching up

**Found by.** The model tester `operator`.

**Symptom.** `recover --without X` exited with 1, because another replica was down. All three then started with intact disks,
X led, and one replica stayed `recovering` for good.

**Cause.** The command applied the override to one replica after another. Since the fix of Z1, a replica that had not caught up
refused an excluded leader, even if all others followed it.

**Fix.** The command connects to all replicas before it changes any. An excluded replica may lead once it has committed without
this one, or its history agrees with those from which this one has its bound. No attempt failed, and there is no cost.

**Tests.** `an_excluded_peer_can_lead_once_it_agrees_with_the_peers_of_the_bound`, `failed_recover_blocks_catch_up.py`.
