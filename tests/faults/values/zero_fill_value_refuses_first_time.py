"""A complete Zarr 2 group is refused if its `noleap` time starts at the epoch.

Trigger: plain use. zarr-python writes the group with its default `fill_value` of 0, and `time` is [0, 31, 59].
Expected: xarray's result for the local group, whose dates are right. CONTROL=1 starts one day later.
"""

import cep
import numpy as np
import xarray as xr
import zarr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        group = zarr.open_group(directory / "ocean.zarr", mode="w", zarr_format=2)
        days = np.array([0.0, 31, 59]) + IS_CONTROL
        time_attributes = {"units": "days since 2000-01-01", "calendar": "noleap"}
        for name, values, attributes in ("time", days, time_attributes), ("T", np.array([5.0, 6, 7]), {}):
            group.create_array(name, data=values, attributes={"_ARRAY_DIMENSIONS": ["time"], **attributes})
        expected = xr.open_zarr(directory / "ocean.zarr", consolidated=False).load()
        assert [(time.month, time.day) for time in expected.time.values] == [(m, 1 + IS_CONTROL) for m in (1, 2, 3)]
        try:
            result = cep.read_dataset(f"{cluster.create_version(directory)}/ocean.zarr")
        except ValueError as error:
            yield str(error)
        else:
            xr.testing.assert_equal(result, expected)


run_reproduction(find_violations)
