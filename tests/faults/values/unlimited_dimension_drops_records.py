"""read_dataset drops written records if a character coordinate lacks the last ones. Control: it has all of them."""

import cep
import netCDF4
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "stations.nc"
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("station", None)
            file.createDimension("length", 2)
            names = [list(f"s{index}") for index in range(5 if IS_CONTROL else 3)]
            file.createVariable("station", "S1", ("station", "length"))[:] = np.array(names, "S1")
            file.createVariable("thetao", "f4", "station")[:] = [1, 2, 3, 4, 5]
        url = f"cep://{cluster.create_version(path)}/stations.nc"
        for indexes in ({}, {"station": -1}):
            expected = xr.load_dataset(path, engine="netcdf4").isel(indexes).thetao.values
            actual = cep.read_dataset(url, isel=indexes).thetao.values
            if not np.array_equal(actual, expected):
                yield f"isel={indexes} returned {actual}; expected {expected}"


run_reproduction(find_violations)
