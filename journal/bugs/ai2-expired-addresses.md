# Bug AI2: a replica forgot the addresses of its peers

**Found by.** The model tester `check-raft`.

**Symptom.** An empty replica was configured with former addresses of both peers. After 13 s without outbound connections, it never caught up.

**Cause.** The fix of X1 let every report expire, and pooled connections do not repeat one.

**Fix.** A report expires only if it retires a machine that is running. AL2 covers a replaced machine that keeps connecting.

**Test.** `expired_addresses_are_never_reported_again.py`.
