"""`read_dataset(...).to_netcdf(...)`, the first example of the documentation, fails if a `noleap` time is missing.

Trigger: plain use. The date of the ice's breakup is missing on land. CONTROL=1 has no missing date.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for missing_index in range(2):
            directory, days = cluster.create_directory(), np.array([100.0, 110, 120])
            if not IS_CONTROL:
                days[missing_index] = np.nan
            attributes = {"units": "days since 2000-01-01", "calendar": "noleap"}
            xr.Dataset({"T": ("x", [1, 2, 3]), "breakup": ("x", days, attributes)}).to_netcdf(directory / "ice.nc")
            result = cep.read_dataset(f"{cluster.create_version(directory / 'ice.nc')}/ice.nc")
            try:
                result.to_netcdf(directory / "copy.nc")
            except (AttributeError, TypeError, ValueError) as error:
                yield f"index {missing_index} is missing: {error!r}"


run_reproduction(find_violations)
