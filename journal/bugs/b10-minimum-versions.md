# Bug B10: the declared minimum versions did not work

**Found by.** The model tester `clients`. With fsspec 2025.3.0, `read_dataset` hung in a forked process. With xarray up
to 2025.6.1, one node of an FVCOM file could not be selected.

**Cause.** That fsspec has no fork handler for its event loop. That xarray failed to build an index, which cep dropped
afterwards.

**Fix.** The package needs fsspec 2025.3.2, and no longer builds that index. It needs xarray 2025.3.1, because
`test_later_block_may_need_a_finer_time_unit` fails with 2025.1.2.

**Cost.** With fsspec 2025.3.2, `to_json` of an unpickled filesystem raises `TypeError`, since that release cannot encode
`None`. CI does not run the minimum versions.

**Test.** `test_processes.py` with fsspec 2025.3.2, and `test_combination.py` with xarray 2025.3.1.
