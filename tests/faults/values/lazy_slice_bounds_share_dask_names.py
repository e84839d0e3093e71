"""The engine gives two regions one dask name if the bounds of their slices are dask-backed, so one gets the other's values.

Trigger: `sel={"nav_lat": slice(region.nav_lat.min(), region.nav_lat.max())}`, where `region` has dask chunks.
Expected: the mean of each region. CONTROL=1 converts the bounds with `float`.
"""

import cep
import dask
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source = cluster.create_directory()
        latitudes = np.arange(40.0)[:, None] + np.zeros(6)
        basins = (latitudes // 20).astype("i4")
        variables = {"thetao": (("y", "x"), latitudes * 10), "basin": (("y", "x"), basins)}
        xr.Dataset(variables, {"nav_lat": (("y", "x"), latitudes)}).to_netcdf(source / "ocean.nc")
        url = f"cep://{cluster.create_version(source)}/ocean.nc"
        grid = xr.open_dataset(url, engine="cep", chunks={})
        means, expected = [], []
        for basin in (0, 1):
            region = grid.nav_lat.where(grid.basin == basin)
            bounds = region.min(), region.max()
            selection = {"nav_lat": slice(*(map(float, bounds) if IS_CONTROL else bounds))}
            expected.append(float(cep.read_dataset(url, "thetao", sel=selection).thetao.mean()))
            means.append(xr.open_dataset(url, engine="cep", chunks={}, sel=selection).thetao.mean())
        assert expected == [95, 295]
        if (actual := [float(mean) for mean in dask.compute(*means)]) != expected:
            yield f"the means of the basins are {actual}; expected {expected}"


run_reproduction(find_violations)
