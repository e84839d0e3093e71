# AO4: a loss terminates the workers of dask.distributed

**Found by.** The model tester `clients`.

**Symptom.** The only holder was killed during a computation on `xarray.open_mfdataset(urls, engine="h5netcdf")`. Both dask workers
exited, and the future was still pending after 75 s. Commit e2b03d5 does the same.

**Cause.** xarray's `PickleableFileManager` opens its file while it is unpickled. `UnavailableError` is therefore raised outside the
task, and a dask worker closes after such an exception.

**Fix.** Unpickling a file of cep patches that class. If opening raises a `CepError`, the manager keeps its pickled state and tries again
at each use, so the task raises. Healthy reads and other filesystems take the original path. The script now gets `UnavailableError`
after 20 s, with both workers running. xarray 2025.3.1 also hashed the file while unpickling, so a file now knows its `details`.

**Rejected fixes.** Pickling the cached blocks would add up to 4 MiB for each file to a graph, make dask's tokens depend on the cache, and
still miss an evicted header. Making that class always open lazily depends on its private state, and affects every healthy read.

**Test.** `python/loss_terminates_dask_workers.py`, and `test_failure_during_unpickling_is_raised_by_the_read`.

The script once crashed at exit, after its checks. Any h5py file on a Python file object does that if a daemon thread keeps it open,
also with `io.BytesIO` and without cep. The script now closes those files.
