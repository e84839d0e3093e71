# Bug X1: the report of a stopped successor blocks a rebuild

**Found by.** The model tester `check-elections`. Commit 7ae4301 does not have it.

**Symptom.** A restored replica hears of a move from the moved machine. That machine stops, and its replica returns empty to its former
address. Three replicas run without a leader. Nothing is lost.

**Cause.** Reports are kept per address, and nothing at that address retracts this one. The others do not know the move, so no return is requested.

**Failed attempt.** One report per name passes this case, but loses a committed entry (`j7-moves-outlive-their-log.md`).

**Fix.** A replica forgets a report that its machine has not repeated for 5 to 10 s. Reports are only in memory, so that is as
safe as a restart, provided that it also discards the replies that it has counted towards a bound. The model refutes the variant that keeps them.
It does so only while it has no bound, and only if the report retires a running machine (AI2, AI3, `model-of-moves.md`). With a bound, it still needs a restart:
`scheduler/bound_keeps_report_of_lost_successor.py`, by the model tester `check-moves`, is expected to fail.

**Cost.** Such a rebuild waits up to 10 s.

**Tests.** `report_of_retired_address_blocks_rebuild.py`, and the model's rules `ExpireReports` and `DiscardRepliesAtExpiry`.
