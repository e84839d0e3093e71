# A forked Python client forgot replaced schedulers

**Found by.** The model tester `clients`.

**Symptom.** After two replacements and the loss of the third replica, only the parent found the leader.

**Cause.** The child started from the addresses that the parent had read.

**Fix.** It reads them again from the configuration file, if that still belongs to the cluster.

**Alternatives.** The parent's table is behind a lock that one of its threads may hold at the fork.

**Tests.** `test_forked_client_uses_current_addresses`, `fork_forgets_replaced_schedulers.py`.
