"""`download_dataset(sel=array.coords)` downloads the region of an earlier call, without an error.

Trigger: two regions are arrays with equal values, such as parts of an ocean mask, and `sel` is their `.coords`.
Expected: with `overwrite=True` the second region, and without it `ValueError`.
Failure: both calls succeed, and the output has the first region. CONTROL=1 passes `dict(array.coords)`.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path, output = cluster.create_directory() / "a.nc", cluster.directory / "region.bin"
        coordinates = {"lat": np.arange(-85.0, 90, 10), "lon": np.arange(0.0, 360, 10)}
        dataset = xr.Dataset({"tos": (("lat", "lon"), np.arange(648.0).reshape(18, 36))}, coordinates)
        dataset.to_netcdf(path)
        url, mask = f"{cluster.create_version(path)}/a.nc", dataset.tos.notnull()
        south, north = (mask.sel(lat=bounds).coords for bounds in (slice(-60, -30), slice(30, 60)))
        if IS_CONTROL:
            south, north = dict(south), dict(north)
        assert cep.read_dataset(url, sel=north).equals(dataset.sel(north))
        for overwrite in (False, True):
            cep.download_dataset(url, sel=south, output=output, overwrite=True)
            try:
                cep.download_dataset(url, sel=north, output=output, overwrite=overwrite)
            except ValueError:
                assert not overwrite
                continue
            with cep.open_output(output) as actual:
                if not actual.equals(dataset.sel(north)):
                    yield f"{overwrite=}: the output has lat {actual.lat.values}; expected {north['lat'].values}"


run_reproduction(find_violations)
