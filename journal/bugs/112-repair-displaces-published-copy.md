# Repair permanently displaced a published copy

**Found by.** A tester, which is a model.

**Symptom.** A published file was shared, or absent for 10 s. Repair pinned a copy on that node and later deleted it, after which the node served
nothing, although its file was intact.

**Cause.** A pinned copy displaced every earlier copy of its segment, and the displaced index was deleted. A missing file was repaired at once.

**Fix.** A pinned copy displaces only pinned ones. The node reports for how long a file has been missing, and its bytes count until `--repair-after`.
A restart of the node starts that time again.

**Tests.** `repair_discards_briefly_absent_publication.py`, `repair_discards_shared_publication.py`,
`a_published_file_outlasts_the_repair_copy_beside_it`, `a_missing_file_is_replaced_only_after_the_repair_delay`.
