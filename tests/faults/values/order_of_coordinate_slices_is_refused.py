"""A selection of a time range and a box from a WRF file is refused if `sel` names the time last.

Trigger: `XTIME(Time)`, `XLAT(Time, y, x)` and `XLONG(Time, y, x)` have no index, and `sel` has slices of `XLAT`, `XLONG` and then
`XTIME`.
Expected: the result does not depend on the order of the mapping. CONTROL=1 names `XTIME` first.
"""

import cep
import numpy as np
import pandas as pd
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    dimensions, shape = ("Time", "south_north", "west_east"), (4, 5, 6)
    coordinates = {
        "XTIME": ("Time", pd.date_range("2000-01-01", periods=4, unit="ns")),
        "XLAT": (dimensions, np.zeros(shape) + np.arange(5)[:, None], {"units": "degree_north"}),
        "XLONG": (dimensions, np.zeros(shape) + np.arange(6), {"units": "degree_east"}),
    }
    dataset = xr.Dataset({"T2": (dimensions, np.random.default_rng(0).random(shape))}, coordinates)
    box, period = {"XLAT": slice(1, 2), "XLONG": slice(2, 4)}, {"XTIME": slice("2000-01-02", "2000-01-03")}
    with start_cluster() as cluster:
        path = cluster.create_directory() / "wrfout.nc"
        dataset.to_netcdf(path)
        url = f"cep://{cluster.create_version(path)}/wrfout.nc"
        try:
            actual = cep.read_dataset(url, sel=period | box if IS_CONTROL else box | period)
        except ValueError as error:
            yield f"the selection raises {error!r}"
            return
        if not actual.equals(dataset.isel(Time=slice(1, 3), south_north=slice(1, 3), west_east=slice(2, 5))):
            yield f"the selection has other values, with the sizes {dict(actual.sizes)}"


run_reproduction(find_violations)
