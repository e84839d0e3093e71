# A move that only its successor confirms could lose a seal

**Found by.** The model tester `check-moves`.

**Symptom.** `replace-scheduler` exited with 0 while only the leader and the successor had the move. After the loss of
the leader's disk, the third replica and the former machine elected a leader without a later seal. e2b03d5 has it too.

**Cause.** One entry both retired the old address and admitted the new one. The leader used the successor as soon as it had applied that
entry, while a follower that had not applied it still accepted the former machine. So two disjoint majorities existed. Seed 51091 of the
[model](../model-of-moves.md) had the same cause, without a lost disk.

**Fix.** A move has two entries, as a change of membership in Raft: to the address `unassigned`, and from there to the new one. The leader proposes
the second only after a majority has stored the first. Nothing answers at `unassigned`, so the successor can neither confirm that nor receive entries.
Both are ordinary moves, so no format or message changes. The second confirmation counts the successor, which keeps AI4 fixed.
I did not try to merely exclude the successor, since that corrects only the exit status.

**Cost.** One more commit and confirmation per move. After a command that fails between the entries, neither machine is a member
until the command is repeated. Moves that earlier releases have committed stay as they are.

**Tests.** `scheduler/successor_confirmation_loses_seal.py`, which now also repeats the interrupted command, and
`two_machines_of_an_unconfirmed_move_lose_no_entry`.
