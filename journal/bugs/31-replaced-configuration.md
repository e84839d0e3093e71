# Bug 31: a replaced configuration was ignored

**Found by.** The model tester `python`, with `tests/faults/python/replaced_config_reads_previous_cluster.py`.
`read_array` returned the previous cluster's bytes.

**Cause.** fsspec's instance cache had the path as its key.

**Fix.** The key includes a hash of the file's content. No attempt failed.

**Cost.** Each construction reads the file. The instance of a former configuration stays in the cache.

**Test.** `test_a_replaced_configuration_is_read_again`.
