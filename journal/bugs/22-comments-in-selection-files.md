# Bugs 22 and K17: comments and titles changed a selection

**Found by.** The model tester `worker`, with `tests/faults/worker/selection_comments_are_not_skipped.py`. K17 is from
`audit.md`. `# length,offset` below a header exchanged both columns, and a first row with only a file name was dropped.

**Cause.** Comments went through the CSV reader, the detection of the delimiter and the test for a header like any row.
The parser does not know the files of the version.

**Fix.** The reader skips comment lines between records. One rule decides whether a comment is the header of the row
below it, and only in a file without another header. Comments that contradict each other or the order used so far are
errors. The parser returns its titles, and `get` and `publish` refuse one that is a path.

**Failed attempts.** Accepting any comment under which the row parses took `# offset and length of each basin` for a
header with a column of notes. Deleting comment lines before the CSV reader was rejected, because a quoted note can
contain one.

The model tester `check-outputs` then found two faults of the first fix (O3, O4). Comments in the standard order became
binding headers, which refused longer rows, and prose that starts with two column names exchanged them. It also showed
that `length offset` above rows with commas, and file names in a column `name`, were still ignored. Titles now count as
comments, and the notes of the first range are checked like titles.

**Cost.** A selection file with a title takes one more call to the leader. A rerun waits 3 s for that call and then goes
on, since it must work without a leader; so does a run with `--overwrite` beside older state.

**Test.** `comments_change_nothing_unless_they_are_the_header` and `written_selection_parses_to_itself_or_fails` in
`cep-layout`, and the cluster test `first_row_that_names_a_file_is_not_a_title`.
