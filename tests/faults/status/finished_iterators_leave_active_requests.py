"""Complete loops over `iter_blocks` leave their monitoring requests `active` without a worker.

Trigger: plain use. Each of 200 loops has two small blocks, and so ends before its request is acknowledged.
Expected: each request ends as `cancelled` or `complete`. CONTROL=1 spends 0.5 s on each block of 20 loops.
"""

import json
import time
from collections import Counter

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "a.nc"
        xr.Dataset({"sst": (("time", "x"), np.ones((8, 10_000)))}).to_netcdf(path)
        with cep.DatasetReader(f"{cluster.create_version(path)}/a.nc") as reader:
            for index in range(20 if IS_CONTROL else 200):
                for _ in reader.iter_blocks("sst", "time", 4, isel={"x": index}):
                    time.sleep(0.5 * IS_CONTROL)
        time.sleep(35)
        states = Counter(request["state"] for request in json.loads(cluster.run_command("requests", "--json").stdout))
        if states["active"]:
            yield f"35 s after the last loop, the requests have the states {dict(states)}"


run_reproduction(find_violations)
