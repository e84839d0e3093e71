"""Ranks with different months are mixed if their dates have a form that the date pattern lacks.

Trigger: each rank lacks another month, and has a date text and a counter of its files. CONTROL=1 uses ISO dates.
Expected: `ValueError`, since "a text that contains a date" may differ only "if other dates or times agree".
"""

import datetime

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

FORMATS = ["%a %b %e %H:%M:%S UTC %Y", "%d_%b_%Y", "1850%m", "%Y%m  ", "%m/1850", "%B 1st, %Y", "%Y-%j", "hist.%Y%m.nc"]


def find_violations():
    with start_cluster() as cluster:
        for date_format in ["%Y-%m-%d"] if IS_CONTROL else FORMATS:
            directory = cluster.create_directory()
            for rank, months in enumerate([[1, 2, 4], [1, 3, 4]]):
                for index, month in enumerate(months):
                    variables = {
                        "T": (("Time", "x"), np.full((1, 2), month)),
                        "Times": ("Time", np.array([datetime.date(2020, month, 1).strftime(date_format)], "S")),
                        "counter": ("Time", [index]),
                    }
                    xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directory / f"{month}_{rank}.nc")
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
            except ValueError as error:
                assert "'Times'" in str(error), error
            else:
                yield f"{date_format!r}: February and March share an index: {result['T'].values.tolist()}"


run_reproduction(find_violations)
