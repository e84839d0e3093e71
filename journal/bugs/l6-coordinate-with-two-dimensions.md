# Bug L6: one node of an FVCOM file could not be selected

**Found by.** The model tester `clients`, with `tests/faults/clients/scalar_index_fails_for_fvcom_layers.py`.

**Cause.** Without `node`, `siglay(siglay, node)` became an index, to which no values can be assigned.

**Fix.** A subset has only the indexes of its dataset. No attempt failed.

**Cost.** That coordinate is read twice.

**Test.** `test_coordinate_with_a_second_dimension`.
