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

I expected a batch to cost 3 times its size, and measured 8. The allocator's arenas are the probable
cause, which I did not verify. Small batches are direct reads, which nobody relays, hence the rule
for busy holders. It gives up the bound on memory for hot results below a few GB. Each batch takes
blocks from the whole selection so that several holders send at once; that gain is not measured.

One request whose pages are released while they are decoded would have neither cost. It needs
exclusive ownership of a buffer that relays still share. An ordered stream could provide that.

Each open NetCDF-4 file keeps about 0.6 MB, so 500 files of 2 MB still peak at 1.38.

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
