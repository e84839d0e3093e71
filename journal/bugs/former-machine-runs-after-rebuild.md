# A machine that keeps running after a rebuild or an override could lose entries

The [cluster epoch](../cluster-epoch.md) has since closed the last two forms, and fences the first at nodes and workers.

**Found by.** The [model of moves](../model-of-moves.md). None of the runs was tried with processes. In each, a majority of the disks
is lost first, and a machine runs that `docs/recovery.md` says to stop.

| Seeds | Cause | Test, expected to fail |
|---|---|---|
| 17542 | A rebuild changes addresses by configuration alone, so no move retires the lost machines, and they are accepted when they come back | `former_machines_that_run_after_a_rebuild_lose_no_entry` |
| 43867, 58786 | An excluded leader is replaced. An empty log agrees with its history, so its `Hello` voids the reports of that move. The override knows only names, so it cannot tell that machine from its successor | `excluded_machine_that_runs_after_its_replacement_loses_no_entry` |
| 144286 | A restart ends the override, and the excluded leader commits with that replica. The third has the first entry of a later term without a marker, so no divergence shows, and it is elected | `excluded_leader_that_runs_after_the_override_loses_no_entry` |

The first two tests are scripted from my reading of the traces. None of the three depends on the two entries of a move:
the first has no move, the second also fails with one entry, and seed 144286 also fails at commit 672a430.

**Failed attempts.** One for each cause, in that order. All are undone.

1. In the model, a replica accepted a name only from the address that it dials for it. Seed 17542 and seeds 0 to 5,999 passed, but the scripted test
   still lost its entry. No complete fix is possible: to the lost machines, which are a majority, the run is the partition of one replica, in which they
   must serve. The partial rule would also refuse configurations that spell one replica's address differently.
2. A replica that had not caught up refused each leader that diverged from the histories from which it had its bound. The scripted test and seed 43867
   passed, and 30,000 seeds had no new violation. Seed 58786 still lost an entry. With processes, it broke a restore of one replica after another:
   the first got its bound from the old leader, and was still recovering after 30 s under the new one (2 of 2 runs, and 0 of 2 without the rule).
   The model misses that, since it restarts such replicas. Updating those histories from later replies is untried.
3. In the model, a starting replica dropped a last entry that was the only one of its term. Seed 144286 passed, but seed 1639, of 6,000, had a
   `FalseDivergence` without any restore: a marker must prove that every later leader has that entry. A stored override would not help, since the
   restored disks precede it. A durable commit index is untried, and would change the log's format.
