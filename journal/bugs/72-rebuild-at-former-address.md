# A rebuild at a former address was refused

**Found by.** The model tester `scheduler`.

**Symptom.** The replica exited as replaced, and the others waited for it.

**Cause.** Recorded moves override the configuration, and a move needed a leader.

**Fix.** A replaced replica with an empty disk asks all others for consent. Each gives it only if its configuration
names that address, the successor does not answer, and it has no recovery bound itself. The first leader commits the
move before it serves.

**Failed attempt.** At first, any one replica without a leader recorded the move. The model tester `check-raft` showed
that the retired machine then formed a second majority and lost a sealed version
(`retired_machine_forms_second_majority.py`), or ended its healthy successor (`retired_machine_evicts_successor.py`).
The argument had assumed that all replicas hear of a move, but pooled connections exchange none.

**Tests.** `replaced_leader_returns_to_its_former_address_in_a_rebuild`, `rebuild_at_former_address_is_refused.py`.

`j7-moves-outlive-their-log.md` covers backups, and two replicas that return at once.
