# Review of `NAME@latest`, `--update`, `--appendable` and datasets of many files

## What broke

| Trigger | Effect | Action |
|---|---|---|
| xarray appends to a Zarr store that has a variable without the append dimension, compressed with gzip | It writes that variable again, and gzip stores the time. Every earlier version became `corrupt`, in Zarr 2 and 3 | With `--append-dim`, such arrays are copied whole. Without it, gzip is refused |
| A node starts on a copy of its data directory, and the original is deleted afterwards | It served the copies of `--appendable` from the original, and then reported them as missing | It prefers the file in its own directory |
| Two versions of `NAME@latest` are opened with `engine="h5netcdf", chunks={}` | Their difference is 0, since xarray names dask arrays after the URL | fsspec's `open` cannot tell that caller from another, so it cannot refuse. Opening an alias now patches xarray's `_get_mtime`, which is part of that name |
| The guide's recipe for changed files | Nothing had created its timestamp file. The first recipe also removed old versions after a failed step | The guide is corrected |

Arrays without the dimension are copied for every codec. Blosc's block order depends on its threads, and any codec's output can change with a release, so a list of
reproducible codecs would be wrong sooner or later. The cost is their size for each version that publishes them. Without `--append-dim` any array may be such an
array, and refusing Blosc would refuse the default of Zarr 2. One rewrite of 18 MB with Blosc, by zarr-python 3, gave the same bytes.

## What held

- **`--update`:** a file that becomes a directory and the reverse; a tree that becomes one file; symbolic links in place of a file or a directory; a write to an empty
  file; an agent. After a kill: `--overwrite` with either version, `--allow-partial`, a plain run, a range, the earlier version, a moved output, a copied output with its
  state, and an edit through a link. No byte of the user or of the earlier output changed.
- **`latest`:** a killed update resumes its version after a later seal, and the next run takes the new one. Six ways to chunk a dataset of the engine `cep` keep two versions apart.
- **A child** stays intact after the removal of three ancestors whose copies it inherits, a further append, and a restart. It also does after automatic repair to two copies and back to one, the removal of its
  parent, a drain, and the loss of the publishing node.
- **Datasets:** 35 series of three files in NetCDF-4, and 33 in NetCDF-3, that differ in packing, units, calendars, fill values, types, byte order, chunks or filters, with two sets
  of decoding options. Each equals xarray's result in values and types, also after `save` and `load`, or is refused with the conflict.
- **Saved readers:** 380 truncations and changed bits, trailing bytes and another digest give `InvalidRequestError` or the same dataset.

## Judgments and limits

A plain `cep rm` may delete the copies of `--appendable`. They hold only bytes that their owner has declared will be overwritten, no drain or replication has vouched for
them, and a confirmation in every step of a loop would teach users to pass `--delete-pinned-copies` always. The guarantees now say so.

These come from reading the code, and were not reproduced:

- A file that is created between an update's last check and its exchange was deleted. That is [fixed](bugs/update-deletes-late-change.md).
- The copies of a replaced or failed publication stayed until their layer was removed. The node now deletes those that no segment uses when it binds the
  version, and those of a failed publication with it. A replaced one keeps them until the seal, since it returns if its successor fails.

`xarray.testing.assert_identical` fails for a bare `Variable` of an alias, whose class is a subclass. Datasets compare as equal.
