# Bug E4: a replica with an old disk exits on the word of one diverged peer

**Found by.** The model tester `check-raft`. Commit e2b03d5 has it too.

**Symptom.** Five replicas restart. One has a disk with an abandoned move, the formerly moved one has an old backup, and both start first.
The latter exits as replaced, and the others wait for it until it is started again. Nothing is lost.

**Cause.** An old log agrees with both sides of a restore, and no peer that contradicts the move is running yet.

**Failed attempt.** The replica waited for the histories of a majority before it exited. The script passed, but the model found a worse
hang in each of six sweeps: two such replicas wait for each other, and neither prints its remedy. It also kept replaced machines running
and answering probes. I undid it.

**Fix.** A replica exits only when no further peer can contradict the move: all have answered, at their latest or their configured address, or one that has
a bound refuses it. Two such replicas therefore no longer wait for each other. Safety never depended on the exit, since a pause can delay it, and the model now delays it too.

**Cost.** While the cluster waits for a stopped replica, a replaced machine waits too. There is one new request, `CheckReplacement`.

**Test.** `abandoned_move_ends_replica_with_old_disk.py`.
