# Reading and downloading datasets

Timings are from a shared 32-core machine at load averages of 40 to 750, on loopback, so only the
ratios of memory and traffic are reliable. The scripts are `bench/python/datasets.py` and
`hot_datasets.py`.

## One decoding, one path for values

`read_dataset` decoded the whole dataset to find the coordinates, and then decoded an encoded subset
again. Values came from our own chunk reads, or from h5netcdf and zarr for everything unusual. Each
of those second paths had a wrong result or a needless error: fill values as data, padded variables
indexed by numpy's rules, empty selections, and shards read twice once zarr 3.5 merged its ranges and
no longer matched our prefetched ones.

Now xarray decodes each file once, lazily, over our arrays. A read fetches the bytes, hands them to
that array, and lets xarray's own decoders pull them. Decoding each block with `decode_cf_variable`
was rejected without a trial, because xarray chooses the type of times from the values that it sees.
Inner chunks of shards are decoded as an unsharded array in memory, so zarr's I/O policy no longer
matters. CDF-5 needed our own header parser, which replaced a subclass of scipy's private reader.

The differential test then found one fault of ours: `°C` from netCDF-C came back with surrogates.
It also found three of xarray's, which the generator avoids: a swapped fill value for big-endian
`_Unsigned`, masked times with cftime, and reversed slices that start before a lazy array. After
that, 3,000 single files and 1,000 sets of tiles passed on Python 3.14. Python 3.15 had no h5py wheel.

## Longitudes

`XC` in `degrees` could be taken for a longitude, but then a wrong guess is silent, so a reversed
slice raises. Bounds match within two single-precision steps of a circle. Rounding the bounds to the
grid's type was not enough for grids that were summed, or widened from single precision. My first
rule for a full circle left every value inside the bounds unshifted, which moved 180 to the end of
`slice(-180, 180)`; now only a slice that contains the whole grid does so.

## Memory

The client's buffer and its copy in Python made 2 times the result, and masking 2.3.

| Option | Peak / result, uncompressed | 32 readers of 104 MB on two holders at 50 MB/s |
|---|---|---|
| One request | 2.06-2.32 | 1.01 copies, 1.7-1.9 s |
| 20 batches | 1.38-1.46 | 2.86 copies |
| 40 batches | 1.20-1.28 | Not measured |
| 48 batches; at least 256 MiB once a holder is busy | 1.08-1.20 | 1.14-1.20 copies, 3.1 s |
| One ordered stream with a window of a sixth | 68 MB: 1.37-1.43; 104 MB: 1.36-1.45; 256 MB: 1.27-1.33; 512 MB: 1.22-1.25 | 1.10-1.14 copies, 2.2-2.4 s (idle machine) |
| A twelfth or a sixteenth | 68 MB: 1.29-1.39 | 1.17-2.18 copies, 4.6-6.2 s (load average 150) |
| **Chosen:** a twelfth, and at least 16 MiB | 68 MB: 1.51-1.59; 200 MB: 1.18-1.22; 512 MB: 1.15-1.18 | 1.10-1.12 copies, 2.4-2.7 s |

I expected a batch to cost 3 times its size, and measured 8. The allocator's arenas are the probable
cause, which I did not verify. Small batches are direct reads, which nobody relays, hence the rule
for busy holders. It gave up the bound on memory for hot results below a few GB. 

The stream bounds the memory of hot reads too, and needs no such rule. It misses the target of 1.3 for results below
some size between 104 and 200 MB, because the window and the request cost about 35 MB together. It pulls only from the
holders of its window, whereas each batch spanned the whole selection; that cost is not measured.

Of the 30 to 37 MB above a result of 68 MB, a window of 1 MiB still leaves 16 (1.24 times, but 1.6 s instead of 0.3 to 0.5). One of
8 MiB gives 1.38-1.47, `MALLOC_ARENA_MAX=1` 1.44-1.49, and a low `MALLOC_MMAP_THRESHOLD_` 1.38-1.41. The rest is mostly 2 to 3 MB in the arena of each
runtime thread. Since the result's pages are touched as they arrive, a window that shrinks toward the end and returns its
pages could be larger at no cost, which might also restore the time of hot reads. That is not built.

Each open NetCDF-4 file kept about 0.7 MB, so 100 files of 2 MB peaked at 1.56-1.58. The files of a glob are now closed after their
metadata is decoded, and opened again to locate or decompress chunks: 0.08 MB each, and 1.23-1.25. That read took
1.9-2.7 s, and 1.7-2.7 s before (four alternating runs on a shared machine).

## Opening many small files

100 NetCDF-4 files with six variables took 47 ms of CPU time each, and take 35 ms since h5netcdf shares our h5py handle (one run each).
`xarray.open_mfdataset` on local files takes 10 to 13 ms. Concurrent opens were not tried: 90% of the time is CPU time,
largely in h5netcdf and xarray under the GIL. h5py's `close` takes another 8 ms per file.

## dask.distributed

xarray opens a URL for h5netcdf with fsspec's `blockcache` and blocks of 4 MiB. One process shares
that cache, but each worker has its own, and all workers get chunks from every block: 3.97 times the
file with 4 workers. With the filesystem's own cache for exactly those arguments it is 1.02.

## Downloads

`open_output` needs the metadata too. A description of our own would have had to cover attributes,
strings and HDF5's filter pipelines. Instead the download records the ranges that opening has read,
and adds them to the request, so the same readers run on the output and `cep verify` covers it all.
The price is that another library version could ask for a range that is not there. That is an error,
never a fill value: absent Zarr chunks are listed explicitly.

An output that was left open crashed the interpreter at exit, when HDF5 closed a Python file object.
A finalizer now closes it first.
