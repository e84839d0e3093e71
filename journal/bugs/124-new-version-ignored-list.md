# 124: a version that was published after a restore was served to excluded readers

**Found by** a tester, which is a model.

**How it showed.** A node refused bob the old version, by a list that the restore had lost, and gave him the new one.

**Cause.** Servers found a rule by version ID, and the restored schedulers listed no ID of a dataset that they took for public.

**Fix.** Each server looks up the name of what it would serve, and the table has no IDs. See [Rules by dataset name](../rules-by-name.md).

**Test.** `credentials/version_published_after_restore_ignores_readers.py`.
