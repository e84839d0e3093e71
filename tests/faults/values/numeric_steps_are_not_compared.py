"""Subdomains of different steps share an index, if only an unselected number without time units labels the step.

Trigger: rank 0 lacks step 3, and rank 1 lacks step 2.
Expected: `ValueError`. Failure: one field has values of both steps. CONTROL=1 gives both ranks the same steps.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for rank, steps in enumerate([[1, 2, 4], [1, 2 if IS_CONTROL else 3, 4]]):
            for step in steps:
                variables = {"T": (("Time", "x"), np.full((1, 2), step)), "iteration": ("Time", [step])}
                xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directory / f"{step}_{rank}.nc")
        try:
            values = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")["T"].values
        except ValueError:
            return
        if np.ptp(values, axis=1).any():
            yield f"the fields mix steps: {values.tolist()}"


run_reproduction(find_violations)
