"""Subdomains of different months share an index, if the text with their model time has an unlisted name.

Trigger: rank 0 lacks March, and rank 1 lacks February. The month is a text, such as `xtime_startMonthly` of MPAS.
Expected: `ValueError`. Failure: one field is February in the west and March in the east. CONTROL=1 names it `xtime`.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for name in ["xtime"] if IS_CONTROL else ["xtime_startMonthly", "valid_time", "timestamp", "time_str"]:
            directory = cluster.create_directory()
            for rank, months in enumerate([[1, 2, 4], [1, 3, 4]]):
                for month in months:
                    times = ("Time", np.array([f"2020-{month:02}-01_00:00:00"], "S"))
                    variables = {"T": (("Time", "x"), np.full((1, 2), month)), name: times}
                    xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directory / f"{month}_{rank}.nc")
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
            except ValueError:
                continue
            for index, row in enumerate(result["T"].values):
                if len(set(row)) > 1:
                    yield f"{name}: index {index} has the months {row}"


run_reproduction(find_violations)
