# The names that count as a model time are both too many and too few (open)

**Found by.** The model tester `check-final`. The second half is from a review of the fix.

**Symptom.** Without a coordinate of `concat_dim`, an unselected text such as `elapsed_time` that differs between ranks
raises `ValueError`. A step number without time units is not compared, so ranks with different gaps are mixed.

**Cause.** The fix of Y2 matches substrings of names, and only for texts.

**Fix.** Open. Comparing all texts (U2), a list of names (Y2) and this pattern each failed. The pattern stays, since its
error is a refusal.

**Tests.** `python/texts_of_ranks_match_time_pattern.py` and `python/numeric_steps_are_not_compared.py`, expected to
fail.
