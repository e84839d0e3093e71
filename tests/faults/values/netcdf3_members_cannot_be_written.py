"""NetCDF-3 members with a record dimension, read with a new `concat_dim`, cannot be written as NetCDF-3.

CONTROL=1 uses files without a record dimension.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for index in range(2):
            dataset = xr.Dataset({"sst": (("time", "x"), np.full((2, 3), float(index)))})
            path, unlimited = directory / f"member-{index}.nc", [] if IS_CONTROL else ["time"]
            dataset.to_netcdf(path, format="NETCDF3_64BIT", unlimited_dims=unlimited)
        members = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", concat_dim="member")
        for engine in ("netcdf4", "scipy"):
            try:
                members.to_netcdf(cluster.directory / f"{engine}.nc", format="NETCDF3_64BIT", engine=engine)
            except (RuntimeError, ValueError) as error:
                yield f"{engine}: {error!r}"


run_reproduction(find_violations)
