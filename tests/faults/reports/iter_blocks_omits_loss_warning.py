"""`iter_blocks` never warns of a loss ahead if its first 20 s had no leader.

Trigger: the scheduler is down for 23 s from the first block on, which needs no scheduler. It returns,
and then the holder of the last blocks is killed during a long loop body.
Expected: a warning on the logger `cep` within 30 s.
Failure: none within 40 s. The monitoring stream has failed, and nothing reads its error or restarts it.
CONTROL=1 leaves the scheduler running.
"""

import logging.handlers
import signal
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    logging.getLogger("cep").addHandler(handler := logging.handlers.BufferingHandler(10_000))
    with start_cluster(node_count=2) as cluster:
        for day in range(6):
            path = cluster.directory / f"day-{day}.nc"
            xr.Dataset({"thetao": (("time", "x"), np.ones((1, 100_000)))}, {"time": [day]}).to_netcdf(path)
            cluster.publish_path("ocean@v1", path, day // 4)
        cluster.run_command("seal", "ocean@v1")
        with cep.DatasetReader("ocean@v1/day-*.nc") as reader, reader.iter_blocks("thetao", "time", 1) as blocks:
            if not IS_CONTROL:
                cluster.send_signal("scheduler-0", signal.SIGKILL)
            next(blocks)
            time.sleep(23)
            cluster.start_processes()
            time.sleep(8)
            handler.flush()
            cluster.send_signal("node-1", signal.SIGKILL)
            time.sleep(40)
            if not any("unavailable" in record.getMessage() for record in handler.buffer):
                yield "no warning within 40 s of the loss"


run_reproduction(find_violations)
