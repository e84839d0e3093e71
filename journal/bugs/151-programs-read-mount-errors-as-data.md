# Bug 151: programs read the mount's errors as data

**Found by.** A tester, which is a model. gfortran counted 59,800 of 100,000 rows, CDO gave a mean of 11 for 19.5, GDAL and zarr-python 2 returned
zeros or fill values, and a glob omitted a year. Each exited with 0.

**Cause.** The mount answered lost bytes and a missing leader with `EIO`, which these programs ignore.

**Fix.** Requests wait and are reported. After a removal, Zarr readers find a chunk that cannot be read, and the three programs are ended. See [The
mount waits for lost bytes](../mount-waits.md). Programs that ignore errors still misread a mount that has exited.

**Test.** The scripts of 151 in `tests/faults/index.tsv`. Each ends its outage after 50 s, compares the values, and requires a report every 30 s. The
chaos checker and the check of every interface read a waiting mount too.
