# Repair replaced, and later deleted, copies of `cep replicate`

**Found by.** A tester, which is a model.

**Symptom.** Repair restored a damaged requested copy, or ran beside the command on the same node. The copy was deleted when the target fell.

**Cause.** The new binding displaced the requested one and had the marker of repair. The task also downloaded segments that had been pinned while it
waited.

**Fix.** The node decides under its write lock: a binding that restores a requested copy or a damaged published file gets no marker, nor does one
beside an unreadable index. Intact pinned segments are not downloaded again. The whole batch is protected, also if only one segment needs that.

**Tests.** `repair_deletes_requested_copy.py`, `concurrent_repair_deletes_copy_of_replicate.py`, `a_restored_copy_keeps_its_protection`,
`an_intact_pinned_copy_is_not_downloaded_again`.
