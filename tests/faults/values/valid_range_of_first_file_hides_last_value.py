"""A slice omits the last latitude of the second file, and `nearest` returns its neighbor, without an error.

Trigger: two files have one hemisphere each, and each declares its own extent in `valid_min` and `valid_max` of the coordinate.
With any two consecutive files of equal length and uniform spacing, exactly the last value exceeds the first file's range by more
than its width.
Expected: the selection of xarray, or `ValueError`. CONTROL=1 omits both attributes.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for index, latitudes in enumerate(np.split(np.arange(-89.5, 90), 2)):
            limits = {} if IS_CONTROL else {"valid_min": latitudes.min(), "valid_max": latitudes.max()}
            coordinate = "lat", latitudes, {"units": "degrees_north", **limits}
            xr.Dataset({"sst": ("lat", 28 - abs(latitudes) / 3)}, {"lat": coordinate}).to_netcdf(directory / f"rank-{index}.nc")
        url = f"cep://{cluster.create_version(directory)}/rank-*.nc"
        local = xr.open_mfdataset(sorted(directory.glob("*.nc"))).load()
        assert local.sizes["lat"] == 180
        for label, method in ((slice(87, 90), None), (89.5, "nearest")):
            expected = local.sel(lat=label, method=method)
            try:
                actual = cep.read_dataset(url, sel={"lat": label}, method=method)
            except ValueError:
                continue
            if not actual.equals(expected):
                yield f"lat={label}, method={method} selects {actual.lat.values.tolist()}; expected {expected.lat.values.tolist()}"


run_reproduction(find_violations)
