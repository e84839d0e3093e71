"""Three overlapping regions, two of which lack files, yield repeated steps without an error.

Trigger: files are ordered by region. The first lacks month 3, the second is complete, and the third starts with month 3.
Expected: months 1 to 4, or `ValueError`. Failure: months 3 and 4 appear again as indexes 4 and 5. CONTROL=1 has all files.
"""

from contextlib import suppress

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

REGIONS = [(range(6), [1, 2, 4]), (range(1, 8), [1, 2, 3, 4]), (range(3, 9), [3, 4])]


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for rank, (x, months) in enumerate(REGIONS):
            for month in [1, 2, 3, 4] if IS_CONTROL else months:
                variables = {"T": (("time", "x"), np.full((1, len(x)), month)), "month": ("time", [month])}
                xr.Dataset(variables, {"x": x}).to_netcdf(directory / f"{rank}_{month}.nc")
        url, results = f"{cluster.create_version(directory)}/*.nc", {}
        for index in range(6):
            with suppress(ValueError, IndexError):
                results[index] = cep.read_dataset(url, "T", concat_dim="time", isel={"time": index}, sel={"x": 4})["T"].item()
        if list(results.values()) != sorted(set(results.values())):
            yield f"the months of the readable indexes are {results}"


run_reproduction(find_violations)
