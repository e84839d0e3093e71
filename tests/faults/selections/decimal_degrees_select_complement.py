"""`slice(340, 20)` of a longitude in `decimal degrees` returns the columns from 20 to 340, without an error.

Trigger: `lon` has the `standard_name` `longitude`, and units that do not start with `deg`.
Expected: the columns 340 to 20, or `ValueError`. CONTROL=1 uses the units `degrees`.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

UNITS = ["degrees"] if IS_CONTROL else ["decimal degrees", "decimal_degrees_east", "[degrees]", "E", "unknown"]
EXPECTED = [340, 350, 0, 10, 20]


def find_violations():
    with start_cluster() as cluster:
        for units in UNITS:
            path = cluster.create_directory() / "a.nc"
            longitude = ("lon", np.arange(0.0, 360, 10), {"standard_name": "longitude", "units": units})
            xr.Dataset({"tos": ("lon", np.arange(36.0))}, {"lon": longitude}).to_netcdf(path)
            url = f"{cluster.create_version(path)}/a.nc"
            for bounds in (slice(340, 20), slice(-20, 20)):
                try:
                    actual = cep.read_dataset(url, sel={"lon": bounds}).lon.values.tolist()
                except ValueError:
                    continue
                if actual != EXPECTED:
                    yield f"{units=}: {bounds} returns {len(actual)} columns, from {actual[0]} to {actual[-1]}"


run_reproduction(find_violations)
