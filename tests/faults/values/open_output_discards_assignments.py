"""The variables of `open_output` discard or refuse assignments.

Trigger: masking land with `dataset.thetao.values[mask] = nan`, or with `dataset.thetao[0] = nan`.
Expected: the same mean as with `read_dataset` and with the lazy `xarray.open_dataset`.
Failure: the first form has no effect and no error, so the mean includes land. The second raises `TypeError`.
CONTROL=1 calls `load()` first.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def mask_through_values(dataset):
    dataset.thetao.values[dataset.thetao.values == 0] = np.nan
    return float(dataset.thetao.mean())


def mask_through_index(dataset):
    dataset.thetao[0] = np.nan
    return float(dataset.thetao.mean())


def find_violations():
    with start_cluster() as cluster:
        path, output = cluster.create_directory() / "a.nc", cluster.directory / "a.bin"
        xr.Dataset({"thetao": (("y", "x"), [[0.0, 0.0], [20.0, 22.0]])}).to_netcdf(path)
        url = f"{cluster.create_version(path)}/a.nc"
        cep.download_dataset(url, output=output)
        for mask_land in (mask_through_values, mask_through_index):
            with xr.open_dataset(path) as local:
                expected = mask_land(local)
            assert mask_land(cep.read_dataset(url)) == expected
            with cep.open_output(output) as dataset:
                try:
                    actual = mask_land(dataset.load() if IS_CONTROL else dataset)
                except TypeError as error:
                    actual = error
            if actual != expected:
                yield f"{mask_land.__name__}: {actual!r}; expected the mean {expected}"


run_reproduction(find_violations)
