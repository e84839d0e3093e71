# 123: a publisher that an operator had only listed became the owner

**Found by** a tester, which is a model.

**How it showed.** A scheduler credential set `--publishers model` before the first publication. After `--publishers none`, `model` still read the dataset, and
made it public.

**Cause.** A scheduler credential claimed no name, and the first publication claimed every name without an owner, even one with lists.

**Fix.** Every credential that sets an unused name owns it. A publication claims only a name that has no rules, which also covers the lists that an earlier
release has stored without an owner. Log entries of that release keep their results, since they have a command of their own, `AuthoredV5`.

**Test.** `credentials/removed_publisher_stays_owner.py`, `name_that_a_scheduler_credential_has_set_is_not_claimed` and
`entries_of_format_5_keep_their_results`.
