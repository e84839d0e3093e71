# 139: strings of later files were cut to the length of the first

**Found by** a tester (a model).

**How it showed.** The labels `m10` to `m12` became `m1`, and `sel` returned four members. Under dask, `thunderstorm` read as `thun`, and 11.5 s as 11 s.

**Cause.** A file with the structure of an earlier one took that file's decoded types, but xarray derives the length of strings and the unit of times from the values.

**Fix.** Such variables are decoded for each file. Saved readers have format 2, and one of format 1 with several files is opened again, since its labels may be cut.
Enumerations that differ between files are refused.

**Tests.** `test_varying_files.py`, `member_labels_are_truncated.py` and `dask_truncates_strings_of_later_files.py`.
