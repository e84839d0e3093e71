# 130: a revocation waited behind outdated tables

**Found by** a tester, which is a model.

**How it showed.** After 1,000 new restricted versions, or 4,000 revocations, a node behind 10 Mbit/s served a revoked reader for 22 to over 45 s. The
schedulers took gigabytes.

**Cause.** Each change queued a copy of the whole table, or of all revocations, for every connection.

**Fix.** A version no longer changes the grants. Revocations, grants and node addresses bypass the queue: when its socket has taken the last batch, a
connection sends what has changed since. It keeps one reference to the state that it has sent.

**Test.** `credentials/new_versions_delay_revocation.py`, `credentials/many_revocations_delay_revocation.py`, and
`change_has_only_the_new_grants_and_revocations`.
