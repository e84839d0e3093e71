# Bug X4: an election with a slow voter takes over 20 s with five replicas

**Found by.** The model tester `check-elections`. Commit 7ae4301 had no leader within 60 s.

**Symptom.** Two of five replicas are dead, and another's syncs take 3.5 s. A leader is elected after 21 to 24 s.

**Cause.** Probably two fast candidates void each other's votes, since each waits only for its own requests.

**Open.** No fix was tried. `two_candidates_outrun_slow_voter.py` may fail.
