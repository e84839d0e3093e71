# Publications made the background scrub skip files

**Found by.** The model tester `storage`.

**Symptom.** Files were not read for up to 1.7 intervals.

**Cause.** The position of a segment was its fraction of all stored bytes, and so moved with each publication and removal.

**Fix.** The position depends only on the IDs of the layer and the segment. The files of one step are therefore no longer neighbors, and the steps have equal
counts of segments instead of equal bytes.

**Tests.** `further_segments_move_no_segment_to_another_part`, and the idle script `publication_makes_background_scrub_skip_files.py`.
