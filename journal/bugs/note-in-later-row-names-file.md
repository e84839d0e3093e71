# A later row of a selection file could name another file

**Found by** a tester (a model). With the header `name,offset,length`, a row that named another file of the version was applied to the file on the command line.

**Cause.** The text of an unknown column was looked up as a path only for the first range.

**Fix.** Each distinct text of any row is looked up. The texts are part of a request's key, so the first rerun of an earlier download with varying notes needs a leader.

**Test.** `each_distinct_note_of_any_row_is_returned`.
