# The delay of a silent follower uses up the timeout of its tunnel (open)

**Found by.** The model tester `check-moves`.

**Symptom.** With a round trip of 280 ms, a node never reconnected after an outage of 6 s. It is a regression of AI6.

**Cause.** `connect_tunnel` spends 1.5 s or more of its 2 s before the attempt.

**Untried fix.** Start the timeout of each attempt after its delay.

**Test.** `scheduler/silent_follower_exceeds_tunnel_timeout.py`, expected to fail.
