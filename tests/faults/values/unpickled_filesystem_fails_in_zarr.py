"""Zarr cannot read through the mapper of an unpickled filesystem.

Trigger: `filesystem.get_mapper(path)` is pickled, as for a process pool or a dask task, and then
passed to `xarray.open_zarr`. zarr 3.1 copies the filesystem through `to_json` and `from_json`.
Expected: the values of the store.
Failure: `TypeError: 'list' object is not an instance of 'tuple'`. With zarr 3.5, only the explicit
`to_json` and `from_json` of the unpickled filesystem fail.
CONTROL=1 does not pickle the mapper.
"""

import pickle

import fsspec
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source_directory = cluster.create_directory()
        expected = xr.Dataset({"thetao": ("x", np.arange(4.0))})
        expected.to_zarr(source_directory / "a.zarr", zarr_format=2)
        url = f"{cluster.create_version(source_directory)}/a.zarr"
        mapper = fsspec.filesystem("cep").get_mapper(url)
        if not IS_CONTROL:
            mapper = pickle.loads(pickle.dumps(mapper))
        try:
            assert xr.open_zarr(mapper).equals(expected)
        except TypeError as error:
            yield f"open_zarr raises {error!r}"
        try:
            assert fsspec.AbstractFileSystem.from_json(mapper.fs.to_json()).cat_file(f"{url}/.zgroup")
        except TypeError as error:
            yield f"the result of from_json raises {error!r}"


run_reproduction(find_violations)
