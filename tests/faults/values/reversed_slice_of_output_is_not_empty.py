"""An empty reversed slice of `open_output` returns the whole axis, unlike that of `read_dataset`.

Trigger: the slice starts before the first index, as `[-6::-1]` of 5 values. xarray does the same with a local file.
CONTROL=1 starts at the first index.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path, output = cluster.create_directory() / "a.nc", cluster.directory / "output.bin"
        xr.Dataset({"sst": ("x", np.arange(5.0))}).to_netcdf(path)
        url, key = f"{cluster.create_version(path)}/a.nc", slice(-5 if IS_CONTROL else -6, None, -1)
        cep.download_dataset(url, output=output)
        actual, expected = cep.open_output(output).sst[key].values, cep.read_dataset(url).sst[key].values
        if not np.array_equal(actual, expected):
            yield f"open_output has {actual} at {key}; expected {expected}"


run_reproduction(find_violations)
