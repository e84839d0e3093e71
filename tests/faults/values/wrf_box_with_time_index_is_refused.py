"""Slices of WRF's XLAT(Time, y, x) and XLONG cannot be combined with isel of Time. Control: the coordinates lack Time."""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path, dimensions = cluster.create_directory() / "wrfout.nc", ("Time", "south_north", "west_east")
        coordinates = {
            name: xr.Variable(dimensions, values)
            for name, values in zip(["XLAT", "XLONG"], np.indices((2, 4, 5), float)[1:], strict=False)
        }
        if IS_CONTROL:
            coordinates = {name: variable[0] for name, variable in coordinates.items()}
        values = np.random.rand(2, 4, 5)
        xr.Dataset({"T2": (dimensions, values)}, coordinates).to_netcdf(path)
        url = f"cep://{cluster.create_version(path)}/wrfout.nc"
        try:
            actual = cep.read_dataset(url, sel={"XLAT": slice(1, 2), "XLONG": slice(1, 3)}, isel={"Time": -1})
        except ValueError as error:
            yield f"raised {error!r}"
            return
        if not np.array_equal(actual.T2.values, values[-1, 1:3, 1:4]):
            yield "the values differ"


run_reproduction(find_violations)
