"""Subdomains of different months share an index if their `Times` has a form such as `2020/02/01`.

Trigger: the ranks have one step each, or three beside a record counter, and their months differ.
Expected: `ValueError`, as documented for a text that starts with a date. CONTROL=1 writes hyphens.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

SEPARATOR = "-" if IS_CONTROL else "/"


def find_violations():
    with start_cluster() as cluster:
        for ranks in [[1], [2]], [[1, 2, 4], [1, 3, 4]]:
            directory = cluster.create_directory()
            for rank, months in enumerate(ranks):
                for index, month in enumerate(months):
                    times = ("Time", np.array([SEPARATOR.join(["2020", f"{month:02}", "01"])], "S"))
                    variables = {"T": (("Time", "x"), [[month]]), "Times": times, "record": ("Time", [index])}
                    xr.Dataset(variables, {"x": [rank]}).to_netcdf(directory / f"{month}_{rank}.nc")
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
            except ValueError as error:
                assert "differs" in str(error), error
                continue
            yield f"the indexes have the months {result['T'].values.tolist()}"


run_reproduction(find_violations)
