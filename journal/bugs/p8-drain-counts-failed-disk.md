# A drain counted copies that were lost during that drain

**Found by.** The model tester `operator`.

**Symptom.** The disk of a target failed after its first copy, or a checked replica was deleted. The drain exited with 0
seconds later, and `cep get` then with 3.

**Cause.** Only the death, restart or drain of a node invalidated its reports, however long the job ran.

**Fix.** Before a drain or a replication succeeds, each counted node rechecks its copies. It compares their
fingerprints, and reads one group of each batch from each file system. After any difference it hashes the batch again. A
failed recheck removes the report, and the job continues with the incomplete batches.

**Alternatives.** Hashing everything twice would double the time, and leave a window of the same length. Asking only for
known damage misses a file system that has shut down, where `stat` still succeeds.

**Cost.** One more call and one disk read for each batch and copy, and one `stat` for each segment. A fault after the
recheck is like one after the command.

**Tests.** `recheck_notices_a_changed_or_deleted_file`, `operator/drain_counts_copies_on_failed_disk.py`.
