# Bug AI3: an expired report ended a current replica

**Found by.** The model tester `check-raft`.

**Symptom.** A replica had moved away and back, and started from a backup from between. It exited as replaced in a partition of 13 s.

**Cause.** The fix of X1 let the report of its return expire, which left only the stored move.

**Fix.** That of AI2: the report retires no running machine, so it stays.

**Test.** `expired_report_ends_current_replica.py`.
