# AA7: the repair of a complete output waited only 3 s for a leader

**Found by.** The model tester `core`.

**How it showed.** `--overwrite` of a modified output exited with 4 during a pause of the schedulers of 5 s.

**Cause.** After 3 s a rerun verifies its output without a leader. If that was not intact, the timeout became the result.

**Fix.** The run then starts again, as the unfinished request that it now is.

**Cost.** Without any leader, such a run pulls from its known holders, or fails later than before.

**Test.** `core/repair_does_not_wait_for_leader.py`.
