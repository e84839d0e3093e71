# 128: after 24,700 removals, the oldest removed version was public

**Found by** a tester, which is a model.

**How it showed.** A removed reader completed a download of a version that a restore had lost, and whose bytes a node had kept.

**Cause.** The tables kept a bounded number of removed IDs, and an ID without an entry was public.

**Fix.** The tables have no IDs. A server that does not know the name of a version sends no byte of it. See [Rules by dataset name](../rules-by-name.md).

**Test.** `credentials/removed_reader_reads_lost_version_after_many_removals.py`, and `versions_do_not_change_the_grants_or_the_size_of_the_state`.
