# Bug 25b: `concat_dim` still guessed, after four fixes

**Found by.** A model developer, with `python/tests/random_series.py`: files per step, stream and rank, with missing files,
changing variables and repeated values. Of 1,500 seeds, 73 differed both from the true steps and from xarray's
concatenation of all files. 10 of those were errors of the oracle or equaled the concatenation of one variable's files.

**Cause.** The placement takes equal values for one step, which drops a step if sea ice is 0 in two months. It takes the
order of two conflicting files for that of their steps, which shifts all other ranks if rank 0 lacks its first file.

**Fix.** The placement is now only a proposal. `_order_check.py` confirms a file if no two files share an index, if the
coordinate has a distinct value for each index, or if the files of one of its variables, in their order, cover the
length exactly. A file that is contained in another needs two complete series that agree at both ends and vary. Selecting
any other file is an error. None of 3,000 seeds is wrong now.

**Failed attempts.** Refusing the whole dataset for one unconfirmed file lost 120 of 1,350 readable seeds. Accepting a
series that starts late kept a wrong seed (977). A simpler placement was rejected, because downloads replay the present one.
Looking only at the center of a file refused widely overlapping regions (W7, `overlapping_regions_are_refused.py` of the model
tester `check-python`), so a series that covers the length now confirms itself.
The model tester `check-reruns` found repeated steps with three regions, two of them incomplete (U6,
`incomplete_regions_repeat_steps.py`). Different regions now confirm each other only if all files of their variables are confirmed.

**Cost.** A series that starts late needs the coordinate of `concat_dim`. Of 3,000 seeds, 166 fewer are readable in full.
Series of equal length without any label still share their indexes, since nothing in the files tells otherwise.

**Test.** `test_incomplete_series`, and the first three of `test_file_order.py`.
