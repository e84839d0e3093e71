"""Through the gateway, GDAL reads the lost rows of an ENVI file as zeros, and exits with 0.

Trigger: the only holder of the last 40% of the file is down for 50 s. `gdal_translate` reads it by URL, with the headers of
the installed GDAL, and with the `User-Agent` by which the gateway recognizes GDAL 3.7 and later.
Expected: the stored values once the holder has returned. CONTROL=1 kills no holder.
"""

import os
import subprocess

import numpy as np
from harness import mount_outages
from harness.file_tree import start_gateway, write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import VERSION, publish_with_lost_tail, stop_server
from harness.script import get_parameter, run_reproduction

mount_outages.REACHABLE_SHARE = get_parameter("REACHABLE_SHARE", 0.6)
VALUES = np.ones((10_000, 1000), "<f4")
HEADER = (
    b"ENVI\nsamples = 1000\nlines = 10000\nbands = 1\nheader offset = 0\n"
    b"file type = ENVI Standard\ndata type = 4\ninterleave = bsq\nbyte order = 0\n"
)
ENVIRONMENTS = {"default": {}, "recognized": {"GDAL_HTTP_USERAGENT": "GDAL/3.9.0"}}


def find_violations():
    with start_cluster(node_count=2) as cluster, start_gateway(cluster) as url:
        publish_with_lost_tail(cluster, write_files(cluster, {"a.img": VALUES.tobytes(), "a.hdr": HEADER}), "a.img")
        directory = cluster.create_directory()
        with stop_server(cluster, "node-1"):
            command = ["gdal_translate", "-q", "-of", "ENVI", f"/vsicurl/{url}/{VERSION}/a.img"]
            options = {"stderr": subprocess.PIPE, "text": True}
            processes = {
                name: subprocess.Popen([*command, directory / f"{name}.img"], env=os.environ | variables, **options)
                for name, variables in ENVIRONMENTS.items()
            }
            for name, process in processes.items():
                errors = process.communicate(timeout=120)[1]
                print(name, process.returncode, repr(errors[-300:]))
                if process.returncode != 0:
                    yield f"{name}: gdal_translate exits with {process.returncode} instead of waiting"
                elif (count := np.sum(np.fromfile(directory / f"{name}.img", "<f4") != 1)):
                    yield f"{name}: gdal_translate exits with 0, and {count} of {VALUES.size} values are wrong"


run_reproduction(find_violations)
