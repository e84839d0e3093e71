# Bug X4: an election with a slow voter takes over 20 s with five replicas

**Found by.** The model tester `check-elections`. Commit 7ae4301 had no leader within 60 s.

**Symptom.** Two of five replicas are dead, and another's syncs take 3.5 s. A leader is elected after 21 to 24 s.

**Cause.** Two fast candidates void each other's votes, since each waits only for its own requests.

**Fix.** A replica grants no pre-vote while it syncs a vote. The election took 13 s in each of five runs, of which three syncs are 10.5 s.
Pre-votes have no part in safety. No attempt failed.

**Cost.** If the candidate dies, the next election starts after that sync, for which its vote would have waited anyway.

**Test.** `two_candidates_outrun_slow_voter.py`.
