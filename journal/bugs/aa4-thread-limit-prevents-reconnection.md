# A node at its thread limit never reconnected to schedulers with host names

**Found by.** The model tester `core`.

**Symptom.** After a rolling restart of the schedulers, the running node stayed dead.

**Cause.** Each lookup needs a new thread.

**Fix.** Without one, a name keeps the addresses of an earlier lookup. A lookup on the caller's thread was rejected: a
dead nameserver can itself exhaust the threads, and would then block the runtime.

**Cost.** A process at its limit does not notice that a name's address changes.

**Tests.** `core/thread_limit_prevents_reconnection.py`.
