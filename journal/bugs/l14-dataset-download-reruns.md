# Bugs L14 and L16: `download_dataset` needed bytes that it had, or did not select

**Found by.** The model tester `clients`, with `dataset_rerun_needs_durable_bytes_again.py` and
`dataset_download_requires_unselected_bytes.py`.

**Cause.** Each call derived its request from metadata and coordinates that it read from the cluster. The request
included read-ahead that had failed.

**Fix.** Only read-ahead that has arrived is recorded. The request and the description are stored in `OUTPUT.cep/`
before the transfer, under a hash of the arguments, the cluster and the libraries' versions. That also lets a download
resume whose read-ahead would now differ.

**Rejected.** Reading the metadata from the output serves only a complete one.

**Cost.** One more synced file for each call, and a listing of the versions for the first. Arguments that cannot be
pickled get no stored plan.

**Test.** `test_download_needs_neither_lost_neighbors_nor_durable_bytes` and
`test_stored_plan_serves_only_equal_arguments_and_may_be_damaged`.
