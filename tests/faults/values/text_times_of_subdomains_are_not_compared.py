"""Subdomains of different months share an index of `concat_dim`, although their `Times` differ.

Trigger: files per rank have WRF's `Times`, a text without units. Rank 0 lacks March, and rank 1 lacks February.
Expected: `ValueError`. Failure: one field is February in the west and March in the east.
CONTROL=1 stores `Times` as numbers with units.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for rank, months in enumerate([[1, 2, 4], [1, 3, 4]]):
            for month in months:
                times = ("Time", np.array([f"2020-{month:02}-01_00:00:00"], "S"))
                if IS_CONTROL:
                    times = ("Time", [30 * month], {"units": "days since 2020-01-01"})
                variables = {"T": (("Time", "x"), np.full((1, 2), month)), "Times": times}
                dataset = xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]})
                dataset.to_netcdf(directory / f"2020-{month:02}_{rank:04}.nc")
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
        except ValueError:
            return
        for index, row in enumerate(result["T"].values):
            if len(set(row)) > 1:
                yield f"index {index} has the months {row}"


run_reproduction(find_violations)
