# AP5: a replica that was unmounted during a restore stayed unrecorded

**Found by.** The model tester `operator`.

**Symptom.** `cep get` exited with 3 after the file had returned.

**Cause.** The record at the node's attachment omitted the missing file, and nothing repeated it.

**Fix.** Such a record is incomplete, as in AP4. The node also repeats it when the holdings of that version change.

**Cost.** As in AP4.

**Test.** `replication/replica_missing_at_restore_stays_unrecorded.py`.
