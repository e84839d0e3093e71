# Replicas never connected with a dead first nameserver

**Found by.** The model tester `operator`.

**Symptom.** Each lookup took 5 s, and no leader was elected again.

**Cause.** The connect timeout of 2 s included the lookup.

**Fix.** The timeout starts after the lookup, and a replica tries the last IP address of a name meanwhile.

**Cost.** `cep status` keeps its limit of 2 s, and names the lookup as the cause.

**Tests.** `dead_nameserver_blocks_elections.py`.
