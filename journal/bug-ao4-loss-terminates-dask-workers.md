# AO4: a loss terminates the workers of dask.distributed (open)

**Found by.** The model tester `clients`.

**Symptom.** The only holder was killed during a computation on `xarray.open_mfdataset(urls, engine="h5netcdf")`. Both dask workers
exited, and the future was still pending after 75 s. Commit e2b03d5 does the same.

**Cause.** xarray's `PickleableFileManager` opens its file while it is unpickled. `UnavailableError` is therefore raised outside the
task, and a dask worker closes after such an exception.

**Untried fixes.** Pickling the cached blocks would add up to 4 MiB for each file to a graph, make dask's tokens depend on the cache, and
still miss an evicted header. Patching that class to open lazily depends on its private state, and affects every healthy read.

**Test.** `python/loss_terminates_dask_workers.py`, expected to fail.
