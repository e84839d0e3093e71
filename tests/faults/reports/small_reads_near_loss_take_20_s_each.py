"""Every small read of available bytes takes 20 s if unrequested bytes nearby are lost.

Trigger: node 1 is killed. Only bytes of the healthy node 0 are read:
(1) `read_dataset` of the first row of a NetCDF-3 file, of which node 0 has the header and that row;
(2) consecutive `read(4096)` calls of an fsspec file, which end 256 KiB before the part of node 1.
Expected: the values within 30 s.
Failure: the cache requests a whole block or its read-ahead, waits 20 s for the failure, reads the few
bytes, and repeats that for the next read. (1) needs one such request for each field of the header.
TIMEOUT_S (default 65) limits the wait. CONTROL=1 kills no node.
"""

import multiprocessing
import os
import signal
import time

import cep
import fsspec
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

TIMEOUT_S, KIB = float(os.environ.get("TIMEOUT_S", 65)), 1024
DATASET = xr.Dataset({"thetao": (("lat", "lon"), np.arange(1500 * 360, dtype="f4").reshape(1500, 360))})
RAW_CONTENT = DATASET.thetao.values.tobytes()


def publish_parts(cluster, name, content, boundary):
    for node_index, (start, end) in enumerate([(0, boundary), (boundary, len(content))]):
        (part := cluster.directory / f"{name}-{node_index}").write_bytes(content[start:end])
        options = [f"--as={name}", "--offset", start, "--file-size", len(content)]
        cluster.publish_path("ocean@v1", part, node_index, *options)


def read_first_row():
    return cep.read_dataset("ocean@v1/a.nc", isel={"lat": 0}).equals(DATASET.isel(lat=0))


def read_records():
    with fsspec.open("cep://ocean@v1/raw") as file:
        return b"".join(file.read(4 * KIB) for _ in range(320)) == RAW_CONTENT[: 1280 * KIB]


def find_violations():
    with start_cluster(node_count=2) as cluster:
        DATASET.to_netcdf(path := cluster.directory / "a.nc", format="NETCDF3_64BIT")
        publish_parts(cluster, "a.nc", path.read_bytes(), 4 * KIB)
        publish_parts(cluster, "raw", RAW_CONTENT, 1536 * KIB)
        cluster.run_command("seal", "ocean@v1")
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        assert cep.Client().read("ocean@v1/raw", 0, 1280 * KIB) == RAW_CONTENT[: 1280 * KIB]
        with multiprocessing.get_context("fork").Pool(2) as pool:
            results = {read.__name__: pool.apply_async(read) for read in (read_first_row, read_records)}
            timeout_at = time.monotonic() + TIMEOUT_S
            for name, result in results.items():
                try:
                    assert result.get(max(timeout_at - time.monotonic(), 0))
                except multiprocessing.TimeoutError:
                    yield f"{name}: no result or error after {TIMEOUT_S:.0f} s"


run_reproduction(find_violations)
