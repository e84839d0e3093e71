"""A missing time of a model calendar reads as the date in its units, without an error or a warning.

Trigger: a time variable with the calendar `noleap` has its `_FillValue` at one index. xarray does the same locally.
Expected: a missing value or an error. CONTROL=1 uses the standard calendar.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "a.nc"
        attributes = {"units": "days since 2000-01-01", "calendar": "standard" if IS_CONTROL else "noleap"}
        dataset = xr.Dataset({"onset": ("x", [10, np.nan, 30], attributes)})
        dataset.to_netcdf(path, encoding={"onset": {"_FillValue": -999.0}})
        url = f"{cluster.create_version(path)}/a.nc"
        try:
            result = cep.read_dataset(url).onset
        except ValueError:
            return
        if not result.isnull()[1]:
            yield f"the missing time reads as {result.values[1]}"


run_reproduction(find_violations)
