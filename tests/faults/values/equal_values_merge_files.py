"""Files share an index of `concat_dim` if their common variable is equal, despite other dates.

Trigger: four months have `ice`, which is 0 in all, and a scalar coordinate `date`. The last two add `so`.
Expected: four indexes, and `ValueError` for `so` at index 0.
Failure: two indexes, and index 0 has `so` of March. CONTROL=1 gives `ice` another value in each month.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for month in (1, 2, 3, 4):
            variables = {"ice": ("x", np.full(2, month if IS_CONTROL else 0.0))}
            if month > 2:
                variables["so"] = ("x", np.full(2, float(month)))
            coordinates = {"date": np.datetime64(f"2020-{month:02}-01", "ns")}
            xr.Dataset(variables, coordinates).to_netcdf(directory / f"month-{month}.nc")
        url = f"{cluster.create_version(directory)}/*.nc"
        try:
            result = cep.read_dataset(url, "so", concat_dim="month", isel={"month": 0})
        except ValueError:
            return
        yield f"so at index 0 has the values of month {result.so.values[0]:.0f}"


run_reproduction(find_violations)
