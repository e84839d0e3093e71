"""Complete files per rank are refused because the name of an unselected text contains `time` or `date`.

Trigger: plain use. `Times` agrees, but a text such as `elapsed_time` or `altimeter` differs between the ranks.
Expected: the field. Failure: `ValueError`. CONTROL=1 gives all ranks the same text.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

NAMES = ["elapsed_time", "cpu_time", "runtime", "date_modified", "processing_date", "altimeter", "validated_by"]


def find_violations():
    with start_cluster() as cluster:
        for name in NAMES:
            directory = cluster.create_directory()
            for rank in range(2):
                for month in range(3):
                    variables = {
                        "T": (("Time", "x"), np.full((1, 2), month)),
                        "Times": ("Time", np.array([f"2020-0{month + 1}-01_00:00:00"], "S")),
                        name: ("Time", np.array([f"text {0 if IS_CONTROL else rank}"], "S")),
                    }
                    xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directory / f"{month}_{rank}.nc")
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
            except ValueError as error:
                yield f"{name}: {error}"
            else:
                assert result["T"].values.tolist() == [[month] * 4 for month in range(3)]


run_reproduction(find_violations)
