# An update of a file with several edits stalled

Two testers, which are models, found it. Without any fault, 20 edits in 3 MB stopped the update after 1.5 kB. So did the rerun of an interrupted
update.

**Cause.** A cell whose probe has arrived is neither missing nor held, which a progress report cannot say. The leader assigned such cells again and
again, and each ended assignment postponed the snapshot that would have corrected it.

**Fix.** An assignment that ends with such a cell makes the worker send a snapshot. That also covers resumed downloads.

**Tests.** `update_of_edited_file_stalls.py`, `resumed_update_hangs.py`, `leader_learns_of_cells_that_lack_only_unverified_leaves`, and random edits
in the chaos episode `mirror`.
