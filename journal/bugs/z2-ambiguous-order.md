# Bugs Z2 and Z3: `concat_dim` guessed an ambiguous order

**Found by.** The model tester `check-last`. Subdomains with a scalar `rank` became separate members, and a constant
`mask(Time, x)` put March beside January.

**Cause.** The fix of V4 took a different scalar for another step. The fix of V1 took any agreement for a common step.

**Fix.** Both are errors that name the files and the remedy: files that differ only in a scalar, and a series that
conflicts with a file which it has already overtaken. No attempt failed.

**Cost.** Such datasets need `drop_variables`, or that scalar as `concat_dim`.

**Test.** `test_scalar_coordinate_separates_equal_values` and `test_constant_variable_does_not_reorder_files`.
