# Open: a waiting publication can overtake a seal after an election

**Found by.** The model tester `operator`, once. The seal then exits with 2, or includes that publication. Nothing is lost.

**Cause.** Only a lock in the leader's memory makes a publication wait. Both commands repeat their calls to the new leader,
in any order.

**Fix.** None was attempted. The log would have to record the start of a seal, with a timeout for a `seal` that has died. That
changes the stored state, and would delay publications after each such death.

**Test.** `tests/faults/nodes/publication_overtakes_seal_after_election.py` is expected to fail.
