# Bug X1: the report of a stopped successor blocks a rebuild

**Found by.** The model tester `check-elections`. Commit 7ae4301 does not have it.

**Symptom.** A restored replica hears of a move from the moved machine. That machine stops, and its replica returns empty to its former
address. Three replicas run without a leader. Nothing is lost.

**Cause.** Reports are kept per address, and nothing at that address retracts this one. The others do not know the move, so no return is requested.

**Failed attempt.** One report per name passes this case, but loses a committed entry (`bug-j7-moves-outlive-their-log.md`).

**Open.** The report is only in memory, so a restart of that replica ends the wait. An untried fix tells a refused sender
the moves for which it is refused, and lets its request to return carry them. `report_of_retired_address_blocks_rebuild.py` is expected to fail.
