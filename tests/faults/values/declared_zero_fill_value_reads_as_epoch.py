"""A missing `noleap` time reads as the epoch if the file declares 0 as its missing value.

Trigger: plain use. A Zarr variable has the attribute `missing_value` 0, or a NetCDF coordinate has `_FillValue` 0.
Neither is the default fill value of Zarr 2. CONTROL=1 uses -1.
Expected: a missing time "is NaN", and "in the coordinate of a dimension it raises `ValueError`".
"""

import cep
import netCDF4
import numpy as np
import zarr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

MISSING_VALUE = -1.0 if IS_CONTROL else 0.0
ATTRIBUTES = {"units": "days since 2000-01-01", "calendar": "noleap"}


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        group = zarr.open_group(directory / "ocean.zarr", mode="w", zarr_format=3)
        group.create_array(
            "melt_date",
            data=np.array([150, MISSING_VALUE, 170]),
            fill_value=np.nan,
            dimension_names=["x"],
            attributes=ATTRIBUTES | {"missing_value": MISSING_VALUE},
        )
        with netCDF4.Dataset(directory / "ocean.nc", "w") as file:
            file.createDimension("time", 3)
            variable = file.createVariable("time", "f8", "time", fill_value=MISSING_VALUE)
            variable.setncatts(ATTRIBUTES)
            variable[:2] = [31, 59]
            file.createVariable("T", "f8", "time")[:] = [5, 6, 7]
        version = cluster.create_version(directory)
        dates = cep.read_dataset(f"{version}/ocean.zarr")["melt_date"]
        if dates.isnull().values.tolist() != [False, True, False]:
            yield f"Zarr 3: {list(map(str, dates.values))}"
        try:
            times = cep.read_dataset(f"{version}/ocean.nc")["time"]
        except ValueError as error:
            assert "missing time" in str(error), error
        else:
            yield f"NetCDF: {list(map(str, times.values))}"


run_reproduction(find_violations)
