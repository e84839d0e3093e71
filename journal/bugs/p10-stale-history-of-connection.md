# Bug P10: a replica that had replaced its diverged log was refused as leader

**Found by.** The model tester `operator`.

**Symptom.** A replica moved its diverged log aside, caught up, and later won an election. The intact follower refused its entries
for good, so two of three running replicas had no leader.

**Cause.** A follower judges entries by the history that opened their connection, and pooled connections were as old as the process.
By reading, a history that was empty at that time also let entries reach a replica from which the sender had since diverged.

**Fix.** A leader sends its history again when the last term of its log has changed, and drops connections on which it was
refused as diverged. No attempt failed.

**Cost.** One more round trip per connection after an election. Not timed.

**Test.** `archived_replica_is_refused_as_leader.py`.
