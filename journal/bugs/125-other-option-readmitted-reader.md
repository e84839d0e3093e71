# 125: after a restore, `--publishers` or `--owner` readmitted a removed reader

**Found by** a tester, which is a model.

**How it showed.** Nodes replaced their later list of readers with the restored one.

**Cause.** The owner and both lists had one revision, so setting any of them renewed the restored values of the others.

**Fix.** Each of the three has its own revision, and peers and schedulers merge them separately.

**Test.** `credentials/setting_publishers_after_restore_readmits_reader.py`, and `each_rule_that_a_restore_has_lost_stays_until_it_is_set`, which sets each
option before and after the adoption of the lost rules.
