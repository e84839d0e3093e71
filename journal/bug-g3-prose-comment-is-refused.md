# G3 (open): some notes in a selection file are refused

**Found by.** The model tester `check-repairs`.

**How it shows.** In a file without a header row, `# first and last time step` or `# byte offsets of the HDF5 blocks`
exits with 2, although comments are promised to be skipped. Earlier releases read these files. A header row avoids it.

**Cause.** It is the price of the fix of B1: the same words can say that the rows are no offsets and lengths in bytes.
Telling the two apart by grammar failed in both directions (Q3, Q4), so the rule refuses in doubt.

The script's six comments that were skipped although they describe other columns, such as `# from,to`, are now refused.

**Test.** `worker/prose_comment_is_refused.py`, expected to fail; `comment_that_describes_other_columns_is_refused`.
