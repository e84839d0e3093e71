"""`concat_dim` puts a file before an earlier one that has other values for its elements.

Trigger 1: four forecasts of four days, started every two days, with `concat_dim="forecast"`.
Trigger 2: four months in which `old` is replaced by `new`, and only February has both.
Expected: four indexes in the order of the files, or `ValueError`.
Failure: forecast 2 is returned as forecast 0, and April as the third month.
CONTROL=1 starts a forecast every day, and writes both variables to each month.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for index, names in enumerate([["old"], ["old", "new"], ["new"], ["new"]]):
            days = np.arange(4) + index * (1 if IS_CONTROL else 2)
            forecast = xr.Dataset({"sst": ("day", np.full(4, float(index)))}, {"day": days})
            forecast.to_netcdf(directory / f"forecast-{index}.nc")
            values = (("Time", "x"), np.full((1, 2), float(index)))
            month = xr.Dataset(dict.fromkeys(["old", "new"] if IS_CONTROL else names, values))
            month.to_netcdf(directory / f"month-{index}.nc")
        version = cluster.create_version(directory)
        cases = [("forecast", "sst", "forecast", {"day": day}) for day in range(7)]
        for prefix, name, dimension, labels in [*cases, ("month", "new", "Time", {})]:
            for index in range(4):
                try:
                    url, positions = f"{version}/{prefix}-*.nc", {dimension: index}
                    result = cep.read_dataset(url, name, concat_dim=dimension, isel=positions, sel=labels)
                except ValueError:
                    continue
                except IndexError as error:
                    if not labels.get("day"):
                        yield f"{prefix}: {error}"
                    continue
                if (result[name] != index).any():
                    yield f"{name} at {positions} {labels} comes from file {result[name].values}"


run_reproduction(find_violations)
