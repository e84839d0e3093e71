"""A path that starts with `./` makes the filesystem omit existing files, without an error.

Trigger: `xarray.open_zarr` of a store without consolidated metadata, or `glob`, with `NAME@VERSION/./path`.
Expected: the result of the same path without `./`, which `read_dataset`, `cat` and `ls` accept, or an error.
CONTROL=1 omits the prefix.
"""

import fsspec
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        xr.Dataset({"sst": ("x", [1.0, 2.0])}).to_zarr(directory / "store.zarr", consolidated=False)
        root = f"cep://{cluster.create_version(directory)}/{'' if IS_CONTROL else './'}"
        if (names := list(xr.open_zarr(f"{root}store.zarr", consolidated=False))) != ["sst"]:
            yield f"open_zarr has the variables {names}; expected ['sst']"
        if not fsspec.filesystem("cep").glob(f"{root}*.zarr"):
            yield "glob has no match; expected store.zarr"


run_reproduction(find_violations)
