"""Complete files per rank are refused because an unselected text variable differs between the ranks.

Trigger: plain use. `Times` agrees, but `time_written`, the wall clock time of the write, differs by one second.
Expected: the field. Failure: `ValueError`. CONTROL=1 gives all ranks the same text.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for rank in range(2):
            for month in range(3):
                variables = {
                    "T": (("Time", "x"), np.full((1, 2), month)),
                    "Times": ("Time", np.array([f"2020-0{month + 1}-01_00:00:00"], "S")),
                    "time_written": ("Time", np.array([f"12:0{month}:0{0 if IS_CONTROL else rank}"], "S")),
                }
                xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directory / f"{month}_{rank}.nc")
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
        except ValueError as error:
            yield str(error)
        else:
            assert result["T"].values.tolist() == [[month] * 4 for month in range(3)]


run_reproduction(find_violations)
