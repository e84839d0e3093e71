"""The first example of docs/python.md fails for NetCDF-4 with zstd or bzip2.

Trigger: `cep.read_dataset(url, isel={"time": -1}).to_netcdf(path)` of a variable with such a filter.
Expected: a file, as with xarray's selection from the local file.
Failure: `ValueError: Unsupported value for compression kwarg`, from the encoding that h5netcdf reports.
CONTROL=1 uses zlib.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for compression in ["zlib"] if IS_CONTROL else ["zstd", "bzip2"]:
            path = cluster.create_directory() / "a.nc"
            dataset = xr.Dataset({"thetao": (("time", "x"), np.ones((2, 400)))})
            dataset.to_netcdf(path, encoding={"thetao": {"compression": compression}})
            result = cep.read_dataset(f"{cluster.create_version(path)}/a.nc", isel={"time": -1})
            xr.load_dataset(path).isel(time=-1).to_netcdf(path.with_name("expected.nc"))
            try:
                result.to_netcdf(path.with_name("actual.nc"))
            except ValueError as error:
                yield f"{compression}: compression={result.thetao.encoding.get('compression')!r}: {error!r}"


run_reproduction(find_violations)
