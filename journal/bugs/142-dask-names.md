# 142, clients-2: two datasets had the same dask names

**Found by** two testers (models).

**How it showed.** A glob of versions kept its names after a seal, and two regions with dask-backed bounds had one name. dask returned the first result for both.

**Cause.** xarray names arrays after the arguments of `open_dataset`. Only `NAME@latest` was corrected.

**Fix.** The name includes the digests, the files, the options and the resolved indexes. With another engine, each open of a URL gets a random one.
See [the decision](../python-identity-and-values.md).

**Tests.** `test_dask_names_follow_the_content`, `glob_of_versions_reuses_dask_results.py` and `lazy_slice_bounds_share_dask_names.py`.
