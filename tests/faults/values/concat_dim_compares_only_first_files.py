"""Two series whose first files agree share all later indexes, although their common variable differs.

Trigger: files per variable share the variable `Times`, as in WRF. `T` lacks March and `S` lacks February.
Expected: `ValueError`, or no index that has the values of two months.
Failure: index 1 has `T` of February and `S` of March. CONTROL=1 leaves January out, so the first files differ.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for name, months in {"T": [1, 2, 4], "S": [1, 3, 4]}.items():
            for month in months[IS_CONTROL:]:
                variables = {name: (("Time", "x"), np.full((1, 2), month)), "Times": ("Time", [f"2020-{month:02}"])}
                xr.Dataset(variables).to_netcdf(directory / f"2020-{month:02}_{name}.nc")
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", ["T", "S"], concat_dim="Time")
        except ValueError:
            return
        if not np.array_equal(result["T"], result["S"]):
            yield f"T has the months {result['T'].values[:, 0]}, and S {result['S'].values[:, 0]}"


run_reproduction(find_violations)
