"""The gateway resets a response to GDAL whose bytes are lost after its first MiB, and GDAL reads them as zeros.

Trigger: the only holder of the last 40% of an ENVI file is down for 50 s. GDAL requests 3 MB at a time, as it also does by
itself in a scan, so a response starts before the lost bytes.
Expected: the stored values once the holder has returned, and a report of the wait. CONTROL=1 kills no holder.
"""

import os
import subprocess

import numpy as np
from harness.file_tree import start_server, write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import VERSION, publish_with_lost_tail, stop_server
from harness.script import IS_CONTROL, run_reproduction

VALUES = np.ones((2000, 1000), "<f4")
HEADER = b"ENVI\nsamples = 1000\nlines = 2000\nbands = 1\ndata type = 4\ninterleave = bsq\nbyte order = 0\n"


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_with_lost_tail(cluster, write_files(cluster, {"a.img": VALUES.tobytes(), "a.hdr": HEADER}), "a.img")
        directory = cluster.create_directory()
        with (directory / "log").open("w") as log, start_server(cluster.config, "gateway", log=log) as server:
            command = ["gdal_translate", "-q", "-of", "ENVI", f"/vsicurl/{server.info['url']}/{VERSION}/a.img", directory / "a.img"]
            with stop_server(cluster, "node-1"):
                environment = os.environ | {"CPL_VSIL_CURL_CHUNK_SIZE": "3000000"}
                result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        if result.returncode != 0:
            yield f"gdal_translate exits with {result.returncode} instead of waiting: {result.stderr[-300:]}"
        elif count := np.sum(np.fromfile(directory / "a.img", "<f4") != 1):
            yield f"gdal_translate exits with 0, and {count} of {VALUES.size} values are wrong"
        elif not IS_CONTROL and "waits, because GDAL" not in (directory / "log").read_text():
            yield "the gateway has not reported the wait"


run_reproduction(find_violations)
