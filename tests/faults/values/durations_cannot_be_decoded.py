"""`read_dataset` fails for a variable of durations with fractions, which xarray reads from the local file.

Trigger: plain use, with `decode_timedelta=True`. CONTROL=1 stores whole seconds.
"""

import cep
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for engine in "netcdf4", "scipy":
            path = cluster.create_directory() / "waves.nc"
            periods = [7.0, 8.0 if IS_CONTROL else 8.25]
            xr.Dataset({"period": ("x", periods, {"units": "seconds"})}).to_netcdf(path, engine=engine)
            expected = xr.load_dataset(path, decode_timedelta=True)
            try:
                result = cep.read_dataset(f"{cluster.create_version(path)}/waves.nc", decode_timedelta=True)
            except ValueError as error:
                yield f"{engine}: {error!r}"
            else:
                if not result.equals(expected):
                    yield f"{engine}: {result.period.values!r}; expected {expected.period.values!r}"


run_reproduction(find_violations)
