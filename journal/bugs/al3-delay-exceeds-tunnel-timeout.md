# The delay of a silent follower used up the timeout of its tunnel

**Found by.** The model tester `check-moves`.

**Symptom.** With a round trip of 280 ms, a node never reconnected after an outage of 6 s. It was a regression of AI6.

**Cause.** `connect_tunnel` spent 1.5 s or more of its 2 s before the attempt.

**Fix.** Each attempt has its own 2 s, which start after its delay.

**Cost.** If no follower answers, a round of attempts ends after its longest delay plus 2 s: 3.5 s with one silent follower of two.

**Test.** `scheduler/silent_follower_exceeds_tunnel_timeout.py`.
