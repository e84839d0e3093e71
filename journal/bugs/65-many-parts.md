# Bug 65: many parts of one file took quadratic time

**Found by.** The model tester `publishing`, with
`tests/faults/publishing/many_parts_of_one_file_fail_as_blocked_disk.py`. The seal failed after 62 s as a blocked disk.

**Cause.** Replacement compared all pairs of a file's parts, and recorded no progress. The binding searched all of them
for each segment.

**Fix.** Parts end at multiples of 1 GiB, so both look only at the parts of one such window, and record progress. The
script's seal gives its result after 2.6 s in a debug build.

**Cost.** The time is still quadratic in the publications of one node within one window.

**Test.** The script.
