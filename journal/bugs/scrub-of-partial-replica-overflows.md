# The scrub of a partial replica computed a negative position

**Found by.** A model, with `upgrade_and_rollback.py` on a debug build.

**Symptom.** The node panicked. In a release build the subtraction wraps, so by reading, the range to evict from the
page cache was inverted.

**Cause.** A replica that is published with `--offset` can start after its segment does.

**Fix.** Positions before the file are zero.

**Tests.** `positions_of_a_segment_that_starts_before_the_file_start_at_zero`.
