# AP10: one blocked file makes a scrub report its whole batch (open)

**Found by.** The model tester `operator`.

**Symptom.** A scrub listed 49 intact files as unavailable, beside the blocked one. A drain copies those 49.

**Cause.** A node checks a batch as one operation, which fails after `--disk-timeout`. Bytes that no node has verified count as unavailable.

**Untried fix.** A later pass could skip the copies whose checks are still blocked. A recheck and a repair share that code, and would
have to be kept from counting such a copy as verified.

**Test.** `replication/blocked_file_fails_scrub_of_its_batch.py`, expected to fail.
