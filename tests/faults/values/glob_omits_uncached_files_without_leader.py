"""`xarray.open_mfdataset` opens `*/sst.nc` of a mount while there is no leader.

The mount has cached the paths of two of the three years.
Expected: it waits with reports, and gives the right result after the outage. CONTROL=1 keeps the scheduler.
"""

import os

import xarray
from harness.file_tree import measure_call
from harness.local_cluster import start_cluster
from harness.mount_outages import start_observed_mount, stop_server
from harness.script import run_reproduction

YEARS = [2020, 2021, 2022]


def find_violations():
    with start_cluster() as cluster:
        source_directory = cluster.create_directory()
        for year in YEARS:
            (source_directory / str(year)).mkdir()
            xarray.Dataset({"sst": ("year", [1.0])}, {"year": [year]}).to_netcdf(source_directory / str(year) / "sst.nc")
        version = cluster.create_version(source_directory)
        with start_observed_mount(cluster) as mount:
            directory = mount.path / version
            for name in sorted(os.listdir(directory))[:-1]:
                (directory / name / "sst.nc").read_bytes()
            with stop_server(cluster, "scheduler-0") as outage:
                years, _ = measure_call(lambda: xarray.open_mfdataset(f"{directory}/*/sst.nc").load().year.values.tolist())
            if years != YEARS:
                yield f"the dataset has the years {years} in place of {YEARS}"
            yield from mount.find_silences(outage, f"process {os.getpid()} ", "leader")


run_reproduction(find_violations)
