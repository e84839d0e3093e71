# The totals of a child hid a missing publication

**Found by.** The model tester `operator`.

**Symptom.** With `--expect-files` and `--expect-bytes`, a child was sealed with the file of its parent in place of that of a killed publisher or a lost node.

**Cause.** The totals turn off the check for unfinished publishers, and permit `--ignore-lost-parts`. An inherited file of equal size satisfies them.

**Fix.** For a child, that check always applies, and a lost publication can be left out only if `--part` shows that another has replaced it.

**Tests.** `expected_totals_seal_stale_file_of_parent.py`.
