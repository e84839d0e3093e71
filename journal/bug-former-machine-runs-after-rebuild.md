# A machine that keeps running after a rebuild or an override can lose entries (open)

**Found by.** The [model of moves](model-of-moves.md). None of the runs was tried with processes. In each, a majority of the disks
is lost first, and a machine runs that `docs/recovery.md` says to stop.

| Seeds | Cause | Test, expected to fail |
|---|---|---|
| 17542 | A rebuild changes addresses by configuration alone, so no move retires the lost machines, and they are accepted when they come back | `former_machines_that_run_after_a_rebuild_lose_no_entry` |
| 43867, 58786 | An excluded leader is replaced. An empty log agrees with its history, so its `Hello` voids the reports of that move. The override knows only names, so it cannot tell that machine from its successor | `excluded_machine_that_runs_after_its_replacement_loses_no_entry` |
| 144286 | A restart ends the override, and the excluded leader commits with that replica. The third has the first entry of a later term without a marker, so no divergence shows, and it is elected | `excluded_leader_that_runs_after_the_override_loses_no_entry` |

The first two tests are scripted from my reading of the traces. None of the three depends on the two entries of a move:
the first has no move, the second also fails with one entry, and seed 144286 also fails at commit 672a430.

**Fixes.** None was tried. The first has no complete one, since the lost machines are a majority that cannot learn of the rebuild.
For the second, a replica that has not caught up could compare leaders with the history from which it has its bound. That may block
a restore of one replica after another. For the third, the override would have to be stored, and would still end with that disk.
