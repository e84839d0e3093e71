"""Subdomains of different days share an index if each one's date text is constant along `concat_dim`.

Trigger: rank 0 has only January 1, and rank 1 only January 2. The files are members, or hours of that day.
Expected: `ValueError`, as documented for a text that starts with a date. CONTROL=1 has one index.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def build_member(day, _index):
    return {"T": ("x", [day] * 2), "Times": ((), np.array(f"2020-01-0{day}_00:00:00", "S"))}


def build_hour(day, index):
    date = ("time", np.array([f"2020-01-0{day}"], "S"))
    return {"T": (("time", "x"), [[day] * 2]), "date": date, "hour": ("time", [6 * index])}


def find_violations():
    with start_cluster() as cluster:
        for dimension, build_variables in ("member", build_member), ("time", build_hour):
            directory = cluster.create_directory()
            for rank in range(2):
                for index in range(1 if IS_CONTROL else 3):
                    dataset = xr.Dataset(build_variables(rank + 1, index), {"x": [2 * rank, 2 * rank + 1]})
                    dataset.assign(T=dataset["T"] + index / 10).to_netcdf(directory / f"{index}_{rank}.nc")
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim=dimension)
            except ValueError as error:
                assert "differs" in str(error), error
                continue
            yield f"index 0 of {dimension!r} has the days {result['T'].values[0]}"


run_reproduction(find_violations)
