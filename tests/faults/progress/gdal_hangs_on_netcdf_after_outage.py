"""Through the gateway, GDAL before 3.7 must finish or fail on a `.nc` file once its holder has returned.

Trigger: the only holder of the last 40% of a NetCDF file is down for 50 s while `gdal_translate` reads it by URL.
Expected: within 30 s of the holder's return, the stored values or an exit with an error. CONTROL=1 kills no holder.
"""

import os
import subprocess
import time

import netCDF4
import numpy as np
from harness.file_tree import start_gateway
from harness.local_cluster import start_cluster
from harness.mount_outages import OUTAGE_S, VERSION, publish_with_lost_tail, stop_server
from harness.script import run_reproduction

ENVIRONMENTS = {"default": {}, "recognized": {"GDAL_HTTP_USERAGENT": "GDAL/3.9.0"}}


def find_violations():
    with start_cluster(node_count=2) as cluster, start_gateway(cluster) as url:
        source, directory = cluster.create_directory(), cluster.create_directory()
        with netCDF4.Dataset(source / "a.nc", "w") as dataset:
            dataset.createDimension("y", 6000)
            dataset.createDimension("x", 1000)
            dataset.createVariable("v", "f4", ("y", "x"))[:] = 1
        publish_with_lost_tail(cluster, source, "a.nc")
        with stop_server(cluster, "node-1"):
            command = ["gdal_translate", "-q", "-of", "ENVI", f"/vsicurl/{url}/{VERSION}/a.nc"]
            processes = {
                name: subprocess.Popen([*command, directory / f"{name}.img"], env=os.environ | variables)
                for name, variables in ENVIRONMENTS.items()
            }
            deadline_s = time.monotonic() + OUTAGE_S + 30
            for name, process in processes.items():
                try:
                    print(name, process.wait(max(deadline_s - time.monotonic(), 0.1)))
                except subprocess.TimeoutExpired:
                    process.kill()
                    process.wait()
                    yield f"{name}: gdal_translate still hangs 30 s after the holder's return"
                if process.returncode == 0 and (count := np.sum(np.fromfile(directory / f"{name}.img", "<f4") != 1)):
                    yield f"{name}: gdal_translate exits with 0, and {count} values are wrong"


run_reproduction(find_violations)
