# AG1: a comment with a qualified unit was skipped

**Found by.** The model tester `check-outputs`, in the fix of G3. e2b03d5 skips these comments too.

**How it showed.** Status 0 with other bytes below `# offsets in disk blocks` or `# first last label`.

**Cause.** A unit counted only in listed positions, and `last` before any unknown word was an adjective.

**Fix.** A unit now counts except as a quantity or as the object of `of` or `for`, and always in a phrase that starts
with `in`. `last` is a name after a word for the start, or before a word for a position or a form of "include" or "exclude".

**Cost.** `# offsets in the HDF5 blocks` is an error without a header row.

**Test.** `comment_that_describes_other_columns_is_refused`; `worker/qualified_unit_in_comment_is_skipped.py`.
