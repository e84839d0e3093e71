"""A read of 130 MB peaks at 2 to 2.7 times its result.

Trigger: `read` of a whole variable with zlib and netCDF-C's default chunks (16 MB), or of a Zarr array
with chunks of 32 MB.
Expected: a peak of 1.1 to 1.3 times the result. The limit here is 1.6.
Failure: about 2.0 and 2.7 times, which is 7 chunks above the result.
CONTROL=1 uses chunks of 259 kB.
"""

import multiprocessing
import re
from pathlib import Path

import cep
import dask.array  # noqa: F401  # xarray would import it during the measurement.
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def get_memory_bytes(field):
    return int(re.search(rf"{field}:\s+(\d+)", Path("/proc/self/status").read_text())[1]) * 1024


def measure_peak_ratio(url):
    with cep.DatasetReader(url) as reader:
        initial_bytes = get_memory_bytes("VmRSS")
        result = reader.read()
        return (get_memory_bytes("VmHWM") - initial_bytes) / result.nbytes


def find_violations():
    with start_cluster() as cluster:
        source_directory, small_chunk_shape = cluster.create_directory(), (1, 1, 180, 360)
        values = np.random.default_rng(0).random((20, 25, 180, 360), "f4")
        dataset = xr.Dataset({"v": (("time", "depth", "lat", "lon"), values)})
        encoding = {"zlib": True, "complevel": 1, "chunksizes": small_chunk_shape if IS_CONTROL else None}
        dataset.to_netcdf(source_directory / "a.nc", encoding={"v": encoding})
        encoding = {"chunks": small_chunk_shape if IS_CONTROL else (5, 25, 180, 360)}
        dataset.to_zarr(source_directory / "a.zarr", consolidated=False, encoding={"v": encoding})
        version = cluster.create_version(source_directory)
        for name in ("a.nc", "a.zarr"):
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                ratio = pool.apply(measure_peak_ratio, (f"{version}/{name}",))
            print(message := f"{name}: a peak of {ratio:.2f} times the result")
            if ratio > 1.6:
                yield message


if __name__ == "__main__":
    run_reproduction(find_violations)
