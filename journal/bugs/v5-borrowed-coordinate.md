# Bug V5: a file without a coordinate got that of another

**Found by.** The model tester `check-python`, with `tests/faults/python/coordinate_from_unselected_file.py`.

**Cause.** The fix of bug 26 fell back to the other files of the variable.

**Fix.** That is an error which names the file. A file of its own for the grid still supplies it. No attempt failed.

**Cost.** A series with its grid in only the first file needs `drop_variables`.

**Test.** `test_coordinate_of_another_step_is_not_borrowed`.
