"""CDO computes the time mean of a GRIB file of a mount. The holder of the last 40% is dead.

Expected: it waits with reports, and gives the right result after the outage. CONTROL=1 keeps the holder.
"""

import numpy
import xarray
from harness.local_cluster import start_cluster
from harness.mount_outages import find_wrong_result, run_process
from harness.script import run_reproduction

STEP_COUNT = 40


def compute_mean(path):
    process = run_process("cdo", "-s", "output", "-fldmean", "-timmean", path)
    return process, process.stdout.strip()


def find_violations():
    with start_cluster(node_count=2) as cluster:
        values = numpy.arange(STEP_COUNT, dtype="f4")[:, None, None] + numpy.linspace(-1, 1, 360, dtype="f4")
        values = values + numpy.zeros((180, 1), "f4")
        coordinates = {
            "time": ("time", numpy.arange(float(STEP_COUNT)), {"units": "days since 2000-01-01"}),
            "lat": ("lat", numpy.arange(180) - 89.5, {"units": "degrees_north"}),
            "lon": ("lon", numpy.arange(360.0), {"units": "degrees_east"}),
        }
        xarray.Dataset({"t": (("time", "lat", "lon"), values)}, coordinates).to_netcdf(cluster.directory / "t.nc")
        source_directory = cluster.create_directory()
        run_process("cdo", "-f", "grb2", "copy", cluster.directory / "t.nc", source_directory / "t.grb2").check_returncode()
        yield from find_wrong_result(cluster, source_directory, "t.grb2", compute_mean)


run_reproduction(find_violations)
