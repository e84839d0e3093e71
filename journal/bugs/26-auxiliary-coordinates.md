# Bugs 26 and L12: the first file's coordinate labeled all files

**Found by.** The model testers `public` (`auxiliary_coordinate_from_first_file.py`) and `clients`
(`file_without_coordinate_disables_alignment.py`). A forecast had the `valid_time` of another, and stations were
exchanged.

**Cause.** To save transfers, only the first copy of a coordinate was read for each extent.

**Fix.** A coordinate comes from the files that have the selected data, and all their copies are compared. NEMO's T and
U grids in one glob therefore each get their own `nav_lon`, and selecting both is an error. `sel` applies indexes first,
since they narrow the files.

**Failed attempts.** None. Comparing the copies only within the selection was rejected: a slice that matches only a
later file would be empty without an error.

**Cost.** A read transfers its part of the coordinate from every file that it touches, and a slice of `nav_lat` the
whole grid of each. Earlier downloads lack those copies, so the description has format 2, and format 1 opens without the
comparison.

**Test.** `test_coordinate_comes_from_the_files_with_the_selected_data`,
`test_file_without_a_coordinate_hides_no_conflict` and `test_download_of_a_release_opens`.
