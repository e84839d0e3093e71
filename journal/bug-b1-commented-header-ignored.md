# B1 and B2: selection files with other columns were misread

**Found by.** The model tester `clients`.

**How it showed.** Status 0 with other bytes for the `numpy.savetxt` headers `# start end`, `# lengths offsets`,
`# offset (KiB),length (KiB)` and `# rank level offset length`. With a pandas index of file names, each range was applied
to every file of the command.

**Cause.** A comment was either a valid header or prose. A leading column without a name was taken for row numbers.

**Fix.** A comment is an error if it has one name for each column and a name contradicts the standard order, if it names a
start and an end, or if it gives another unit. Labels in an unnamed column are checked against the version like notes.

**Alternatives.** Refusing every comment with one word per column would refuse `# first basin`, which the documents
promise to skip. A comment without any known word, such as `# a b`, is therefore still skipped.

**Cost.** A note of two words such as `# start here` is now an error. A header row makes every comment a note.

**Test.** `comment_that_describes_other_columns_is_refused`, `note_or_synonym_of_the_standard_columns_is_skipped`;
`python/commented_header_is_ignored.py`, `python/unnamed_file_column_is_ignored.py`.
