# AC10: one damaged hash made a drain report intact bytes as lost

**Found by.** The model tester `operator`. Every drain exited with 3, and a partial replica with 1, until a scrub had run.

**Cause.** A holder rebuilds its hashes when a receiver reports a failed proof. Workers did that, but nodes did not.

**Fix.** A node reports the first failed proof of a pull, waits for the holder's check, and repeats that pull once.

**Cost.** A partial replica verifies the blocks that it pulls twice.

**Test.** `tests/faults/operator/drain_reports_damaged_hash_as_lost_data.py`, also with `VARIANT=replica`.
