# B1 and B2: selection files with other columns were misread

**Found by.** The model tester `clients`.

**How it showed.** Status 0 with other bytes for the `numpy.savetxt` headers `# start end`, `# lengths offsets`,
`# offset (KiB),length (KiB)` and `# rank level offset length`. With a pandas index of file names, each range was applied
to every file of the command.

**Cause.** A comment was either a valid header or prose. A leading column without a name was taken for row numbers.

**Fix.** In a file without a header row, a comment is an error if it mentions a start and an end, or an offset and another
unit, or if it has one name per column with a misplaced offset or length. Labels in an unnamed column are checked against
the version like notes.

**Failed attempt.** The first fix tried to tell column lists from prose by grammar. The model tester `check-outputs` showed
that it refused `# Azores High` (Q3), and skipped `# start end [0-based]` (Q4). The rule now ignores grammar. Refusing every
comment would be safe, but the documents promise to skip them. One in unknown words, such as `# lo hi`, is still skipped.

**Cost.** `# start 2020, end 2021` and `# offset length row_size n_blocks` are errors, and left the test of skipped notes.
A header row makes every comment a note.

**Test.** `comment_that_describes_other_columns_is_refused`, `note_or_synonym_of_the_standard_columns_is_skipped`;
`worker/note_above_range_is_refused.py`, `worker/qualified_comment_header_is_ignored.py`,
`python/commented_header_is_ignored.py`, `python/unnamed_file_column_is_ignored.py`.
