"""Beside files with `DOMAIN_*` attributes, a file without them starts at index 0, whatever its size.

Trigger: two ranks have 6 columns of `thetao`. A rebuilt `mesh_mask.nc` has 8, with a halo on each side.
Expected: `ValueError`, as without `DOMAIN_*` attributes and as in xarray, since the lengths of `x` differ.
Failure: the mask is truncated, and shifted by one column. CONTROL=1 writes the mask without halos.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory, columns = cluster.create_directory(), np.tile(np.arange(6.0), (2, 1))
        for rank in (0, 1):
            attributes = {
                "DOMAIN_position_first": [3 * rank + 1, 1],
                "DOMAIN_size_local": [3, 2],
                "DOMAIN_size_global": [6, 2],
            }
            variables = {"thetao": (("y", "x"), columns[:, 3 * rank : 3 * rank + 3])}
            xr.Dataset(variables, attrs=attributes).to_netcdf(directory / f"grid_T_{rank:04}.nc")
        mask = columns if IS_CONTROL else np.pad(columns, ((0, 0), (1, 1)), "wrap")
        xr.Dataset({"tmask": (("y", "x"), mask)}).to_netcdf(directory / "mesh_mask.nc")
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc")
        except ValueError:
            assert not IS_CONTROL
            return
        if not np.array_equal(result.tmask, result.thetao):
            yield f"thetao has the columns {result.thetao.values[0]}, and tmask {result.tmask.values[0]}"


run_reproduction(find_violations)
