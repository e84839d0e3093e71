# G3 and U3: notes in a selection file were refused

**Found by.** The model testers `check-repairs` and `check-reruns`.

**How it showed.** In a file without a header row, `# first and last time step`, `# year end` or `# total length 3 KB`
exited with 2. e2b03d5 read these files.

**Cause.** Since the fix of B1, the mere presence of two terms made a comment an error.

**Fix.** A term counts by its position. `last` before another noun is an adjective. A unit counts if it qualifies a
column (`in KiB`, `offset_blocks`, `(4 KiB pages)`), and not as a quantity or an object (`3 KB`, `of the blocks`). An
unknown word and `end` are column names only if they are separated as the fields of a row are. The change only accepts
more comments, and each comment that a script or test requires to be refused still is.

**Failed attempt.** The first version skipped too many: see [AG1](ag1-qualified-unit-is-skipped.md).

**Alternative.** A rule without vocabulary, such as "as many fields as the row", contradicts the scripts: it would refuse
`# Azores High`, and skip `# start and end offsets of the 12 basins` with wrong bytes. `# year end` and `# pos end`
differ in nothing but a word.

**Cost.** Ambiguous comments stay errors that name the cause: `# start 2020, end 2021`, and `# year end` above a row
whose fields are separated by spaces. One in unknown words, such as `# lo hi`, is skipped, as in e2b03d5.

**Test.** `term_that_names_no_column_in_its_position_is_a_note`, `comment_that_describes_other_columns_is_refused`;
`worker/prose_comment_is_refused.py`, `worker/note_with_length_or_end_is_refused.py`.
