# A comment with a unit after a comma is skipped (open)

**Found by.** The model tester `check-last`.

**Symptom.** Rows below `# offset and length in chunks, each 4 KiB` were read as bytes. It is a regression of AJ4.

**Cause.** The comma hides the word `in`.

**Untried fix.** Refuse a comment that either way of splitting it refuses.

**Test.** `worker/unit_size_after_comma_is_skipped.py`, expected to fail.
