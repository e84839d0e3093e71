"""A slice omits the lowest value of a coordinate that is packed into 32 bits, and `nearest` returns its neighbor, without an error.

Trigger: the coordinate uses the range of `int32` from -2147483646 to 2147483646, as `ncpdq -M nxt_lsr` packs. No stored value
equals the declared fill value or NetCDF's default of -2147483647.
Expected: the selection of xarray, or `ValueError`. CONTROL=1 packs into half of that range.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

MAX_STORED_VALUE = 2**30 if IS_CONTROL else 2**31 - 2


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "a.nc"
        encoding = {"dtype": "i4", "scale_factor": 30 / MAX_STORED_VALUE, "add_offset": 0.0, "_FillValue": -(2**31)}
        xr.Dataset({"sst": ("lat", np.arange(7.0))}, {"lat": np.linspace(-30, 30, 7)}).to_netcdf(path, encoding={"lat": encoding})
        assert xr.load_dataset(path, decode_cf=False).lat.min() == -MAX_STORED_VALUE
        url, local = f"cep://{cluster.create_version(path)}/a.nc", xr.load_dataset(path)
        for label, method in ((slice(-90, 90), None), (-30, "nearest")):
            expected = local.sel(lat=label, method=method)
            try:
                actual = cep.read_dataset(url, sel={"lat": label}, method=method)
            except ValueError:
                continue
            if not actual.equals(expected):
                actual_values, expected_values = (item.lat.values.round().tolist() for item in (actual, expected))
                yield f"lat={label}, method={method} selects {actual_values}; expected {expected_values}"


run_reproduction(find_violations)
