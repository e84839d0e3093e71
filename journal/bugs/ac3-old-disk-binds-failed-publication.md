# AC3: an old data directory bound a failed publication

**Found by.** The model tester `operator`. The node deleted the sealed publication, and readers exited with 3 although its file was intact.

**Cause.** A binding took the newest part of each segment. It relied on the seal having discarded the failed ones, which the old copy undid.

**Fix.** If replaced parts have other content than the current ones, the sealed root decides between them.

**Alternatives.** Discarding by the markers would miss a publication that was still running at the time of the copy.

**Cost.** After a corrected publication, the root of each cut segment is computed once more.

**Test.** `sealed_part_is_bound_although_an_unsealed_publication_has_replaced_it`, `tests/faults/operator/old_disk_binds_failed_publication.py`.

The model tester `check-seals` then gave the failed publication the sealed content, and deleted its file (AD6). A node that has any unconfirmed publication
of the version now binds every file with the sealed content (`tests/faults/nodes/old_disk_binds_failed_identical_copy.py`).
