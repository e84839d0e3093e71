# Any node's ping reply counted for a dead node

**Found by:** A model tester (`replication`).

**Symptom.** After a restart with a new ID on the same port, no byte and no report. This file is about the worker.

**Cause.** Ping replies were matched by address.

**Fix.** A reply counts for the node that it names, and is an error for every other holder with that address.

**Cost.** None.

**Tests.** `ping_reply_of_another_node_is_no_evidence`, `replication/get_hangs_after_identity_loss.py`.
