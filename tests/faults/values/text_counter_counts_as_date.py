"""A text with a six-digit counter counts as a date, so ranks whose real dates differ are mixed.

Trigger: each rank lacks another month, and has `Times` and a text such as `frame 000001` that counts its own files.
Expected: `ValueError`, since dates may differ only "if other dates or times agree". CONTROL=1 pads to three digits.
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
            for index, month in enumerate(months):
                variables = {
                    "T": (("Time", "x"), np.full((1, 2), month)),
                    "Times": ("Time", np.array([f"2020-0{month}-01_00:00:00"], "S")),
                    "frame": ("Time", np.array([f"frame {index:0{3 if IS_CONTROL else 6}}"], "S")),
                }
                xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directory / f"{month}_{rank}.nc")
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="Time")
        except ValueError as error:
            assert "'Times'" in str(error), error
        else:
            yield f"February and March share an index: {result['T'].values.tolist()}"


run_reproduction(find_violations)
