"""The loss of NetCDF-4 metadata is raised after minutes instead of 30 s.

Trigger: two nodes hold parts of a NetCDF-4 file that xarray has written. The holder of a part with
attributes is killed. The scheduler stays healthy, and confirms the loss after 20 s.
Expected: `xarray.load_dataset("cep://...")` and `read_dataset` raise `UnavailableError` within 30 s.
Failure: HDF5 and h5netcdf continue after a failed read, and each further read of the lost part is a
new request of 20 s. `read_dataset` raises after 121 s, and `load_dataset` later.
TIMEOUT_S (default 45) limits the wait. CONTROL=1 kills the holder of the first bytes instead, so that
the first read fails, outside HDF5.
"""

import multiprocessing
import os
import signal
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

DEADLINE_S, TIMEOUT_S = 30, float(os.environ.get("TIMEOUT_S", 45))


def publish_snapshot(cluster, version, shape, lost_start, lost_end):
    """Publish the bytes `[lost_start:lost_end]` of a new file on node 1, and all others on node 0."""
    dimensions, attributes = ("time", "lat", "lon"), {f"a{index}": "text" for index in range(10)}
    variables = {name: (dimensions, np.ones(shape), attributes) for name in "abcdefghij"}
    path = cluster.create_directory() / "a.nc"
    xr.Dataset(variables, {name: np.arange(float(n)) for name, n in zip(dimensions, shape, strict=False)}).to_netcdf(path)
    content = path.read_bytes()
    lost_end = lost_end or len(content)
    for node_index, start, end in ((0, 0, lost_start), (1, lost_start, lost_end), (0, lost_end, len(content))):
        if start < end:
            (part := path.with_name(f"part-{start}")).write_bytes(content[start:end])
            options = ["--as=a.nc", "--offset", start, "--file-size", len(content)]
            cluster.publish_path(version, part, node_index, *options)
    cluster.run_command("seal", version)
    return f"cep://{version}/a.nc"


def measure_failure(reader_name, url):
    started_at, error = time.monotonic(), None
    try:
        cep.read_dataset(url) if reader_name == "read_dataset" else xr.load_dataset(url, engine="h5netcdf")
    except Exception as caught:
        error = caught
    return type(error).__name__, time.monotonic() - started_at


def find_violations():
    with start_cluster(node_count=2) as cluster:
        urls = {
            "read_dataset": publish_snapshot(cluster, "ocean@v1", (4, 60, 80), 16 << 10, 32 << 10),
            "load_dataset": publish_snapshot(cluster, "ocean@v2", (2, 30, 40), 128 << 10, None),
        }
        cluster.send_signal("node-0" if IS_CONTROL else "node-1", signal.SIGKILL)
        with multiprocessing.get_context("fork").Pool(2) as pool:
            results = {name: pool.apply_async(measure_failure, (name, url)) for name, url in urls.items()}
            timeout_at = time.monotonic() + TIMEOUT_S
            for name, result in results.items():
                try:
                    error_name, duration_s = result.get(max(timeout_at - time.monotonic(), 0))
                except multiprocessing.TimeoutError:
                    yield f"{name}: no result or error after {TIMEOUT_S:.0f} s"
                    continue
                print(message := f"{name}: {error_name} after {duration_s:.1f} s")
                if error_name != "UnavailableError" or duration_s > DEADLINE_S:
                    yield message


run_reproduction(find_violations)
