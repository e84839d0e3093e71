"""Complete ranks are refused because a constant host name or process ID counts as a date.

Trigger: plain use. Each file has a step number and the text `juno0001`, `nid-001012` or `pid 482113` of its rank.
Expected: the data, since the time coordinate or `share_index` confirms the steps. CONTROL=1 uses `host-1`.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for prefix in ["host-"] if IS_CONTROL else ["juno000", "nid-00101", "pid 48211"]:
            for has_time_coordinate in False, True:
                directory = cluster.create_directory()
                for rank, step in np.ndindex(2, 4):
                    variables = {
                        "T": (("time", "x"), np.full((1, 2), step)),
                        "step": ("time", [72 * step]),
                        "host": ("time", np.array([f"{prefix}{rank}"], "S")),
                    }
                    coordinates = {"x": [2 * rank, 2 * rank + 1]}
                    if has_time_coordinate:
                        coordinates["time"] = ("time", [step], {"units": "days since 2020-01-01"})
                    xr.Dataset(variables, coordinates).to_netcdf(directory / f"{step}_{rank}.nc")
                label = None if has_time_coordinate else "step"
                try:
                    url = f"{cluster.create_version(directory)}/*.nc"
                    result = cep.read_dataset(url, "T", concat_dim="time", share_index=label)
                except ValueError as error:
                    yield f"{prefix=} {has_time_coordinate=}: {error}"
                else:
                    assert result["T"].values.tolist() == [[step] * 4 for step in range(4)]


run_reproduction(find_violations)
