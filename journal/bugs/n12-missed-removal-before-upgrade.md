# A node that missed a removal under e2b03d5 keeps the files, and fails its drain

**Found by.** The model tester `check-nodes`.

**Symptom.** A node is down during `cep rm --delete-pinned-copies`, the schedulers write a snapshot, and all are
upgraded. The drain of that node exits with 1, and names a directory.

**Cause.** A snapshot of format 2 has the name of a removed version, but neither its ID nor the confirmation.

**Fix.** None is possible without the return of bug 11. There, a name is sealed, removed, backed up and sealed again,
and the backup is restored. The snapshot then has a removed name with the same digest, and the node has pinned copies of
that name under an ID that the snapshot lacks, exactly as here. In that case they are the only copies, so a deletion or
a drain with status 0 would lose data. Only the operator knows which case it is, and the error asks for that decision.

**Tests.** `nodes/upgrade_forgets_missed_removal.py`, expected to fail.
