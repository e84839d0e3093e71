# Opening thousands of files, lazily and in other processes

**Problem.** Opening took 35 to 50 ms for each NetCDF-4 file, one file after the other and again in every worker. 3,650 files did not open in
200 s. The target is 10 s, which is 2.7 ms per file, and a saved result that opens in 0.2 s. `bench/python/many_files.py` measures it.
Unless stated otherwise, the figures are single runs on eight reserved cores of a machine at load averages of 60 to 270.

## Where the time went

h5netcdf and xarray took 90% under the GIL, so threads could not help. h5py closes a file in time proportional to all of its live objects, and
each variable kept a property list, so the total was quadratic.

| Option | Verdict |
|---|---|
| A pool of processes | Not built. It divides 130 CPU seconds by the cores, and a library should not start processes |
| h5py without h5netcdf | Estimated at 4 ms for 80 attributes, before any decoding. Not built |
| Reuse a file's metadata if the bytes that h5py has read are equal | Not built. Real files differ in addresses, checksums, `history` and the units of time |
| A whole HDF5 reader | It would have to imitate each release of h5netcdf and xarray, and a mistake would be a wrong value |
| **Chosen:** a scan that only compares | It hashes all metadata without addresses. The libraries open the first file of each structure, and the others are copies of it |

The scan decodes only attributes that differ from the first file, and only if it reproduces the libraries' value for that file. Anything unknown
goes to the libraries. Data is still located and decompressed by h5py.

| Step | ms per file, 4 variables | With epoch and packing per file |
|---|---|---|
| Before | 35-50 | |
| The scan in Python, and `decode_cf_variables` only for the indexes and changed variables (365 files) | 3.6 | |
| Times through `decode_cf_datetime`, without xarray's prediction of their type (365 files) | 2.5 | 3.7 |
| No decoding of a variable whose attributes change only in value (3,650 files, with imports) | 2.6 | 3.2 |
| The scan in Rust (3,650 files, with imports) | | 1.9 |
| A first batch of 32 files, and blocks that a quarter of them need (365 files) | 1.3; with 30 variables 9 before and 4.3 after | |

The scan in Python took 1.2 ms, and its objects cost the garbage collector another 0.7 ms. Blocks of 16 KiB in place of 8 gained less than the
noise. Decoding the times of all files in one call was rejected: xarray picks the resolution from all values that it sees, and files that xarray
writes have different epochs anyway.

**Round trips.** A parser raises for a missing block, the blocks of 256 files arrive together, and the parsers run again. These reads do not wait for a failed
holder. Such a file falls back to the former reads, which wait only for required bytes. The machine has no netem, so no long path was measured.

## Tables in place of objects

A variable had a decoded object for each file, and each read visited all of them, which is quadratic for dask. It now has one integer table, and a file
opens and decodes a variable when a read needs it. The pickle and the saved file have only those tables and the indexes: 0.7 MB and 0.1 MB for 3,650 files.
They have no byte offsets, so they do not depend on the libraries' internals, and an edited file cannot direct a read outside a variable.

**Wrong guess.** Loading took 0.65 s, and I suspected the JSON. xarray imports dask when it first sees a numpy array. With pandas indexes it takes 0.03 s,
and that import moves to the first read.

**`NAME@latest`.** xarray names a dask array after the URL, so `new - old` of two opens of one alias would be zero. A backend cannot set that name.
The variables of such a dataset have a subclass whose `chunk` makes it unique.

## What stands in the way

| Case | Measurement | Cause |
|---|---|---|
| `download_dataset` and `open_output` | 365 files in 25 s, on shared cores | A download replays the reads of the libraries, so it opens each file with them |
| Many Zarr stores | Not measured | They open one after the other |
| A dask task on a small NetCDF-4 chunk | 5.9 ms, against 1.9 ms on local files | h5py opens the file for the plan and again for the chunk. Keeping 8 handles open gave 4.5 ms, and was dropped, since a dataset of several files is to hold none. Locating and inflating chunks without h5py would also release the GIL |
| A patch in a batch | 1.7 ms for NetCDF-3, 4.5 ms for NetCDF-4 | Three quarters of the former build its `xarray.Dataset` |
| A static variable in a lazy dataset | | It is read from all files and compared, as in `read_dataset` |
