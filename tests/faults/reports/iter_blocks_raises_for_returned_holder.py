"""`iter_blocks` raises `UnavailableError` for a holder that has long returned.

Trigger: the holder of block 2 is down from the body of block 0 until 25 s into the body of block 1.
That body continues for another 15 s.
Expected: all three blocks, as with `Client.stream`, which fails only if bytes are still unavailable
when it reaches them.
Failure: the failure of the prefetch is kept, and ends the iterator 15 s after the holder's return, while
`read_dataset` of the same block succeeds.
CONTROL=1 restarts the holder after 5 s.
"""

import signal
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster(node_count=2) as cluster:
        for day in range(3):
            path = cluster.directory / f"day-{day}.nc"
            dataset = xr.Dataset({"thetao": (("time", "x"), np.full((1, 100_000), day, "f8"))}, {"time": [day]})
            dataset.to_netcdf(path, format="NETCDF3_64BIT")
            cluster.publish_path("ocean@v1", path, day // 2)
        cluster.run_command("seal", "ocean@v1")
        with cep.DatasetReader("ocean@v1/day-*.nc") as reader, reader.iter_blocks("thetao", "time", 1) as blocks:
            next(blocks)
            cluster.send_signal("node-1", signal.SIGKILL)
            next(blocks)
            time.sleep(5 if IS_CONTROL else 25)
            cluster.start_processes()
            time.sleep(15)
            expected = cep.read_dataset("ocean@v1/day-2.nc")
            try:
                assert next(blocks).equals(expected)
            except cep.UnavailableError as error:
                yield f"15 s after the holder's return: {error!r}"


run_reproduction(find_violations)
