"""With time_unit='s', a glob truncates the fractions of seconds that xarray and a single file keep. Control: one file."""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        times = ("sample", [0, 1.5, 2.25, 3], {"units": "seconds since 2020-01-01"})
        for index in range(2):
            xr.Dataset({"time": times}, {"sample": np.arange(4) + 4 * index}).to_netcdf(directory / f"cast-{index}.nc")
        url = f"cep://{cluster.create_version(directory)}/cast-{0 if IS_CONTROL else '*'}.nc"
        coder = xr.coders.CFDatetimeCoder(time_unit="s")
        expected = xr.load_dataset(directory / "cast-0.nc", decode_times=coder).time.values
        actual = cep.read_dataset(url, decode_times=coder).time.values[:4]
        if not np.array_equal(actual, expected):
            yield f"the times are {actual}; expected {expected}"


run_reproduction(find_violations)
