# A scalar index raised for a variable with the name of another dimension

**Found by.** The model tester `clients`, as a lead.

**Cause.** xarray's `isel` can leave a scalar `y` beside a dimension `y`, but its constructor refuses that.

**Fix.** Such a result is built through `isel`.

**Other leads.** A scalar index of a variable-length array now equals that of the loaded local file, and NetCDF-3
results have `unlimited_dims`. A slice of a descending longitude that does not wrap keeps the file's order, as in
xarray; one that wraps runs eastward, and its coordinate says so. Nothing was changed for these.

**Test.** `test_index_may_leave_a_scalar_with_the_name_of_a_dimension`.
