"""`concat_dim` restarts at index 0 for files that have another set of variables.

Trigger: four monthly files, of which the last two also have `so` (a diagnostic that was enabled
during the run), are read with `concat_dim`.
Expected: the files follow in their order. `thetao` has four months. `so` belongs to March and April,
and selecting it for January raises `ValueError`.
Failure: March and April are placed at the indexes 0 and 1. With a time coordinate that is not an index
(as in WRF or MPAS output), `so` of March is returned with the date of January. `thetao`, which every
file has, raises "differs from that of another file; pass concat_dim".
CONTROL=1 writes `so` to every file.
"""

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source_directory = cluster.create_directory()
        for month in (1, 2, 3, 4):
            values = (("Time", "x"), np.full((1, 2), float(month)))
            variables = {"thetao": values, **({"so": values} if IS_CONTROL or month > 2 else {})}
            coordinates = {"xtime": ("Time", [np.datetime64(f"2020-{month:02}-01", "ns")])}
            xr.Dataset(variables, coordinates).to_netcdf(source_directory / f"month-{month}.nc")
        url = f"{cluster.create_version(source_directory)}/month-*.nc"
        try:
            january = cep.read_dataset(url, "so", concat_dim="Time", sel={"xtime": "2020-01-01"})
            if january.so.values[0] != 1:
                yield f"so at {january.xtime.values} has the values of month {january.so.values[0]:.0f}"
        except ValueError as error:
            assert not IS_CONTROL, error
        try:
            months = cep.read_dataset(url, "thetao", concat_dim="Time").thetao.values[:, 0].tolist()
            if months != [1, 2, 3, 4]:
                yield f"thetao has the months {months}"
        except ValueError as error:
            yield f"thetao, which every file has, raises {error!r}"


run_reproduction(find_violations)
