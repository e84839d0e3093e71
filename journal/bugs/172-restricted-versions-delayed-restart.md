# 172: thousands of restricted versions delayed a restart of the schedulers

**Found by** a tester, which is a model.

**How it showed.** With 16,000 versions and 6,000 removals, the first download succeeded 23 to 26 s after the restart.

**Cause.** Each opening or removal listed all IDs of its dataset again, for the table of grants, and a start replayed those entries twice.

**Fix.** The table has no IDs, so such an entry only records its author. See [Rules by dataset name](../rules-by-name.md).

**Test.** `schedulers/restricted_versions_delay_restart_of_schedulers.py`, and `versions_do_not_change_the_grants_or_the_size_of_the_state`, which counts the
work.
