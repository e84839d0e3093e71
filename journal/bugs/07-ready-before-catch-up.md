# An empty replica was ready before it had any entry

**Found by.** The model tester `scheduler`.

**Symptom.** Three disks were replaced one at a time, each after `/ready` answered 200. No version remained.

**Cause.** A replica counted as behind only while it knew no leader, and the first heartbeat names the leader. The end
of the recovery also used the log in memory.

**Fix.** It is `recovering` until its synced log has reached the bound, and while it has not applied an entry of a known
leader's term.

**Cost.** A follower shows `recovering` for a moment after each election.

**Tests.** `replica_that_knows_the_leader_is_recovering_until_it_has_the_log`, `ready_before_catch_up_loses_catalog.py`
(ready after 8.4 to 9.3 s, 14 of 14 versions).
