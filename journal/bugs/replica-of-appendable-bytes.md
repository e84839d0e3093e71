# A drain counted the live files as a copy of preserved bytes

**Found by.** The model tester `operator`.

**Symptom.** A second node published the store of a running model as a replica. A drain of the first then copied nothing, and the next append destroyed the
sealed version.

**Cause.** Only the publishing node knew which bytes an append rewrites.

**Fix.** The catalog records those segments, and the node of a replica copies them too. Refusing such a replica would have kept a user from restoring a lost
version from a download. Before the seal, publishers of the same bytes must agree on the option.

**Tests.** `drain_counts_rewritten_files_as_copy_of_appendable.py`, `test_replicas_must_agree_on_appendable`.
