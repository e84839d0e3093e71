# Repair deleted the only copy in another rack

**Found by.** A tester, which is a model.

**Symptom.** After the outage of a rack, repair kept the substitute beside the published file, and deleted the copy in the returned rack.

**Cause.** Surplus copies were taken in the order of node IDs, and a deletion only counted copies. By reading, it also checked only the first page of
its segments, and the scan counted at most 4 partial copies.

**Fix.** `permits_deletion` requires, for hosts and each level of locations, another copy in the same domain or as many domains as the target. A
refused copy no longer hides the other candidates. All pages are checked, and partial copies count up to 9.

**Tests.** `repair_deletes_copy_in_other_rack.py`, `repair_deletes_copy_on_other_host.py`, `all_pages_of_segments_are_grouped`,
`partial_copies_are_counted_beyond_every_target`, and the model test.
