"""Complete ranks are refused because of an unselected scalar or short vector that is constant in each rank.

Trigger: `share_index=True`. Two ranks have the same 3 steps, no model time, and their own `tile_id` or `tile_bounds`.
Expected: the field. Failure: `ValueError`. CONTROL=1 omits that variable.
"""

import cep
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for name in "tile_id", "tile_bounds":
            directory = cluster.create_directory()
            for rank in range(2):
                for step in range(3):
                    dataset = xr.Dataset({"T": (("time", "x"), [[step]])}, {"x": [rank]})
                    if not IS_CONTROL:
                        dataset[name] = rank if name == "tile_id" else (("time", "side"), [[rank, rank + 1]])
                    dataset.to_netcdf(directory / f"{step}_{rank}.nc")
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="time", share_index=True)
            except ValueError as error:
                yield f"{name}: {error!r}"
            else:
                assert result["T"].values.tolist() == [[step] * 2 for step in range(3)]


run_reproduction(find_violations)
