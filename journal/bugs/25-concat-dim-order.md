# Bug 25: `concat_dim` put files at the wrong index

**Found by.** The model tester `python`, with `tests/faults/python/concat_dim_misplaces_added_variable.py`. March's
values were returned as January's. The tester `public` found the same for members of different lengths.

**Cause.** Each combination of variables and extents had a counter of its own, which started at 0. That is right for
files per variable or per rank, and wrong for files that overlap.

**Fix.** `_concatenation.py` places a file after each earlier one that has other values for its elements. With equal
variables and nested extents that needs no read. Any other overlap, such as a halo or a shared `Times`, is decided by
comparing the values. The highest possible position of each file is computed too. If it differs and no coordinate
decides, the file supplies nothing, and the error names it.

**Failed attempts.** Taking every overlap for a sequence would break files per variable that share an auxiliary
variable. Comparing only the first file of two series failed in the differential test, because a series may start later
than the other.

**Cost.** Opening reads the common elements of one pair of files for each two overlapping series, and one plane for each
file that a new series passes. A rank that lacks its last file, without a time coordinate, is now an error for all
times.

**Test.** `test_later_files_may_add_a_variable`, `test_members_may_differ_in_their_times`,
`test_variable_with_fewer_files_has_no_position` and the differential `test_concatenated_files`.
