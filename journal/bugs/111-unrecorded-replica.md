# A confirmed replica was never recorded

**Found by.** The model tester `storage`, in the fix of bug 111.

**Symptom.** A signal during the second call of `cep publish` gave status 0, but the catalog lacked the replica until its node attached again. With the first holder dead, `cep get` exited with 3.

**Cause.** The node deferred its own record until the leader's `Bind` task or a new session. The leader's work ends with the publisher's connection, so neither came.

**Fix.** The node requests the record as soon as it binds a replica. The tester proposed a timeout for deferred records, but a replica needs no deferral: the node made
the same call after `Bind` anyway. The cost is a second log entry if that call races with the leader's.

**Test.** `confirmed_replica_is_never_recorded.py`.
