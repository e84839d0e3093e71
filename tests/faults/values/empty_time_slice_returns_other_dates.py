"""An ascending time slice without a match returns the dates before its start.

Trigger: `sel={"time": slice("2020-07", "2020")}` (July to the end of 2020) of data that ends in June,
or `slice("2020-03-20", "2020-03")` (20 March to the end of March) of mid-month data.
Expected: an empty selection, as in xarray.
Failure: January to June, and 15 March. The empty slice is retried with its bounds exchanged.
CONTROL=1 writes both bounds with the same resolution.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

LABELS = [slice("2020-07", "2020"), slice("2020-03-20", "2020-03")]
CONTROL_LABELS = [slice("2020-07", "2020-12"), slice("2020-03-20", "2020-03-31")]


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "a.nc"
        times = np.array([f"2020-{month:02}-15" for month in range(1, 7)], "datetime64[ns]")
        xr.Dataset({"thetao": ("time", np.arange(6.0))}, {"time": times}).to_netcdf(path)
        url = f"{cluster.create_version(path)}/a.nc"
        for label in CONTROL_LABELS if IS_CONTROL else LABELS:
            actual, expected = cep.read_dataset(url, sel={"time": label}), xr.load_dataset(path).sel(time=label)
            if not actual.equals(expected):
                yield f"{label} selects {actual.time.values.astype('datetime64[D]')}; expected {expected.time.values}"


run_reproduction(find_violations)
