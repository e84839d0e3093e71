"""Data of a file without an auxiliary coordinate gets that of an unselected file.

Trigger: forecast 0 has `valid_time(step)`, and forecast 1 lacks it. Only forecast 1 is selected.
Expected: no `valid_time`, or `ValueError`: a coordinate "comes from the files that have the selected data".
CONTROL=1 writes `valid_time` to both files.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for index in range(2):
            times = np.datetime64(f"202{index}-01-01", "ns") + np.arange(2) * np.timedelta64(1, "D")
            coordinates = {"valid_time": ("step", times)} if IS_CONTROL or index == 0 else {}
            dataset = xr.Dataset({"sst": ("step", np.full(2, float(index)))}, coordinates)
            dataset.to_netcdf(directory / f"forecast-{index}.nc")
        url = f"{cluster.create_version(directory)}/*.nc"
        try:
            result = cep.read_dataset(url, concat_dim="forecast", isel={"forecast": 1})
        except ValueError:
            return
        if "valid_time" in result.coords and result.valid_time.dt.year[0] != 2021:
            yield f"forecast 1 has valid_time {result.valid_time.values[0]} of forecast 0"


run_reproduction(find_violations)
