# A move that only its successor confirms can lose a seal (open)

**Found by.** The model tester `check-moves`.

**Symptom.** `replace-scheduler` exited with 0 while only the leader and the successor had the move. After the loss of
the leader's disk, the third replica and the former machine elected a leader without a later seal. e2b03d5 has it too.

**Cause.** `confirm_move` counts the successor again, since the repair of AI4.

**Untried fix.** Excluding it makes the status true. To prevent the loss, the successor must get no entry until a
majority without it has stored the move.

**Test.** `scheduler/successor_confirmation_loses_seal.py`, expected to fail.
