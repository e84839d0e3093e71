# Bugs J2, J7 and the rest of 72: a replica's move outlived the log that had committed it

**Found by.** The model tester `check-repairs` (J2, J7), and a model by reading (the other two).

**Symptom.** A disk with a move that a restore had undone dialed the leader at the abandoned address for good (J7), or ended
a healthy replica at a restart of all. Two replicas could not return to former addresses in one rebuild (J2), and no backup could.

**Cause.** A move overrode the configuration as an absolute fact. Replicas stored and passed on each other's moves, and the
longest list won, whichever log it stemmed from. Nothing ever looked at the configured address again.

**Fix.** A move is as valid as its log (`raft/moves.rs`).

- A replica stores and reports only the moves of its own log, and its own consents. It keeps its peers' in memory, with their
  histories, and drops one when a history contradicts it. Probe replies refresh them, so pooled connections carry them too.
- An applied move marks its entry as committed in the history after a restart. A disk with an abandoned move has therefore
  always diverged, and the existing rule moves it aside. That removes `is_current` and the task that reset the addresses.
- The configured address is asked for its history and for consent, never for a vote, an acknowledgement or a bound.
- The log of a replaced machine never has its own replacement, so a backup that has it may ask to return like an empty disk.
- `replace-scheduler` waits until a majority has stored the move. Before, only the leader was certain to know of it.

**The model.** `raft/moves/model` runs these rules, the recovery rule and the histories under a modelled Raft with 3 and 5
replicas. Replaced machines keep restarting, and configurations change late or never. It checks one leader per term, that no
acknowledged entry is lost, and that all catch up at the end. The rules before the repair of E1, below, passed 20,000 seeds. It found two hangs in my first version: a returning replica stored
its own return, which a logged move then overtook; and a diverged disk at a former address was refused before it could compare
histories. Its requests are atomic, and it has no snapshots or override, so it is evidence and no proof. It finds unsafe variants
only rarely: counting replies from former addresses lost an entry in 1 of 3,700 seeds (and hung in 5%), and letting any disk return in 1 of 3,000.
It did not refute consent by one peer, or a move without confirmation. [A later version](../model-of-moves.md) does.

**Failed attempt.** At first a replica kept a peer's moves after that peer had lost them. The model tester `check-raft` restored the
replicas one after another, which left a move only in one replica's memory, and no leader (E1,
`move_known_only_in_memory_blocks_rebuild.py`). Only the latest report counts now. The majority that has stored a move keeps the replaced machine out.
That repair first kept one report per *name*, and was unsafe: a replaced machine's greeting erased its successor's report, so an empty replica took
its bound from another replaced machine. It passed 10,000 seeds, and then lost an entry in seed 439 of the model with the attempted fix of E4. Reports are now kept per address
(`only_the_reporting_machine_can_retract_a_move`).

**Cost.** A disk from before the move is still refused at the former address, now with the remedy in the error. It cannot be told from the
replaced machine, and emptying it loses nothing, since a log with the move is more recent. Two replaced machines that run with *emptied*
directories, and a third replica that restarts with both former addresses still in its configuration while it reaches neither successor, are
by definition a rebuild. The model counts an emptied, running machine as a lost disk. A probe of a moved peer that is down also
tries its configured address, for up to 2 s.

**Tests.** `moves_and_restores_never_elect_two_leaders_or_lose_an_entry`, `only_a_backup_from_after_a_move_returns_to_the_former_address`,
`an_applied_move_diverges_from_a_log_that_has_continued_without_it`, `diverged_disk_never_reaches_leader.py`, `two_replicas_cannot_return.py`.
`excluded_leader_recruits_empty_replica.py` and `override_lets_excluded_replica_win.py` passed without a leader, and now require the version.
