"""One node of an FVCOM file, whose coordinate is siglay(siglay, node), raises ValueError. Control: a list of one node."""

import cep
import netCDF4
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "fvcom.nc"
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("siglay", 3)
            file.createDimension("node", 5)
            for name in ("siglay", "temp"):
                file.createVariable(name, "f4", ("siglay", "node"))[:] = np.random.rand(3, 5)
        url, indexes = f"cep://{cluster.create_version(path)}/fvcom.nc", {"node": [1] if IS_CONTROL else 1}
        expected = xr.load_dataset(path)[["temp"]].isel(indexes)
        try:
            actual = cep.read_dataset(url, "temp", isel=indexes)
        except ValueError as error:
            yield f"isel={indexes} raised {error!r}"
            return
        for name in ("siglay", "temp"):
            if not np.array_equal(actual[name].values, expected[name].values):
                yield f"{name} differs from xarray's selection"


run_reproduction(find_violations)
