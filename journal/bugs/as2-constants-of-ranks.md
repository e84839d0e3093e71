# AS2: ranks with a constant of their own are refused

**Found by.** The model tester `check-workers`, in the fix of AM1.

**Symptom.** With `concat_dim`, complete ranks without a model time raise `ValueError` for a scalar such as `tile_id`. e2b03d5 returned the right field.

**Cause.** Since that fix, every scalar or short vector that differs between such ranks may be a label of steps.

**Why the fix stays.** AM1 mixed steps without an error. This error names the variables, and `drop_variables` avoids it.

**Untried fix.** Accept a value that is constant over several files of each rank. With one file for each rank, it cannot be told from a label.

**Resolution.** [`share_index`](../dataset-rules.md) has replaced that check. The test is `python/static_metadata_of_ranks_is_refused.py`.
