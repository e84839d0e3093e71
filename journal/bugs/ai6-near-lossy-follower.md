# Bug AI6: a near, lossy follower won every tunnel

**Found by.** The model tester `check-raft`.

**Symptom.** With 250 ms more round trip to the healthy follower, every command of a partitioned client exited with 4.

**Cause.** A silent follower was delayed by only 0.2 s.

**Fix.** The others get 1.5 s of the 2 s limit. That is also the cost if they are unreachable.

**Test.** `tunnel_prefers_near_lossy_follower.py`.
