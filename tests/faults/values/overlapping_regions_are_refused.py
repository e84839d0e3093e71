"""A complete series of overlapping regions is refused as ambiguous. Earlier releases read it correctly.

Trigger: each ensemble member has one file for 90S to 30N and one for 30S to 90N, so each file contains the other's center.
Expected: the original field. CONTROL=1 overlaps only from 10S to 10N.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory, bound = cluster.create_directory(), 10 if IS_CONTROL else 30
        values = np.random.default_rng(0).random((3, 181))
        expected = xr.Dataset({"sst": (("member", "lat"), values)}, {"lat": np.arange(-90.0, 91)})
        for member in range(3):
            for name, latitudes in {"south": slice(-90, bound), "north": slice(-bound, 90)}.items():
                expected.isel(member=member).sel(lat=latitudes).to_netcdf(directory / f"{member}_{name}.nc")
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", concat_dim="member", share_index=True)
        except ValueError as error:
            yield str(error)
        else:
            assert result.equals(expected)


run_reproduction(find_violations)
