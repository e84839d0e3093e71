# 127: a node that started without a scheduler served a reader who was removed while it was down

**Found by** a tester, which is a model.

**How it showed.** The interrupted download of the removed reader completed.

**Cause.** The node trusted its stored table.

**Fix.** A stored table only tells which datasets have a list of readers. The node serves those once a leader has sent its table after a read barrier, and
lists them as `Unready` until then. See [Rules by dataset name](../rules-by-name.md) for the cost and the remaining case.

**Test.** `credentials/node_without_scheduler_serves_removed_reader.py`, and `credentials/restarted_node_fails_reader_of_restricted_dataset.py` for the report
and the exit status of a listed reader.
