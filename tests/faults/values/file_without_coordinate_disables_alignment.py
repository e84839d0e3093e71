"""One file without a coordinate makes the first file's index label all others. Control: that file has the coordinate."""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory, latitudes = cluster.create_directory(), np.array([-30.0, 0, 30])
        # Each value equals its latitude.
        xr.Dataset({"thetao": ("lat", latitudes)}, {"lat": latitudes}).to_netcdf(directory / "thetao.nc")
        xr.Dataset({"wind": ("lat", latitudes[::-1])}, {"lat": latitudes[::-1]}).to_netcdf(directory / "wind.nc")
        xr.Dataset({"mask": ("lat", [1, 1, 0])}, {"lat": latitudes} if IS_CONTROL else {}).to_netcdf(directory / "mask.nc")
        try:
            actual = cep.read_dataset(f"cep://{cluster.create_version(directory)}/*.nc", "wind", sel={"lat": 30}).wind.item()
        except ValueError as error:
            print("raised", repr(error))
            return
        if actual != 30:
            yield f"sel={{'lat': 30}} returned the value of latitude {actual}"


run_reproduction(find_violations)
