# The copies of `--appendable` lacked the protections of pinned copies

**Found by.** The model tester `leads` (the index, and the drain of bug 121), the model tester `storage` (the merge), and an audit of the manual by a model
(the removal).

**Symptom.** One damaged index lost the intact copies. A drain exited with 0 while `orphaned/` had the only ones, a merge left them in that directory, and a
plain `cep rm` deleted them.

**Cause.** The code took them for published files, which can be published again.

**Fix.** Their publication and their binding have a second index. The node records them in the catalog as pinned before the seal returns, so the existing
confirmation of `cep rm`, the orphaning and the check of a drain apply. A merge links them into the directory of the version. The cost is one more log entry or
two for each such seal and node. A region write still damages earlier versions: only a copy of every byte could prevent that.

**Tests.** `damaged_index_loses_appendable_copies.py`, the tests in `holder/tests/preserved.rs`, and
`test_appends_to_netcdf_3_leave_earlier_versions_intact_until_their_removal`.
