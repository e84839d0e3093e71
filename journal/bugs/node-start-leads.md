# Empty cache variables, a missing mirror, and a node name in the manual

**Found by.** Leads of the model tester `operator`. An empty `CEP_CACHE_SIZE` or `CEP_CACHE_MEMORY` exited with 2.

**Cause.** Both were parsed as sizes. A crash between `N.segments` and `N.mirror` left pinned copies with one index
until their next check. The manual drained `store7`, but the unit names that node `store7:cep-node`.

**Fix.** An empty value counts as unset, a node writes a missing mirror at its start, and the example has the full name.

**Cost.** None.

**Test.** `node_starts_with_empty_cache_variables_and_writes_a_missing_mirror` in the cluster tests.
