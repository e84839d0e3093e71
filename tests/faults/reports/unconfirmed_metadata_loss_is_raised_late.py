"""Opening NetCDF-4 waits 20 s for each read of lost metadata if the client does not remember the loss.

Trigger: the holder of some metadata is cut off from the client, but not from the scheduler.
Afterwards the same calls run with cached locations while the scheduler is dead.
Expected: an error within 30 s in both cases. CONTROL=1 cuts off the holder of the first bytes instead.
"""

import multiprocessing
import os
import sys
import time

import cep
import numpy as np
import xarray as xr
from harness.packets import drop_packets
from harness.recorder import Cluster, Host, enter_namespaces
from harness.script import IS_CONTROL

DEADLINE_S, TIMEOUT_S = 30, 45


def publish_snapshot(version, shape, lost_start, lost_end):
    sizes = dict(zip(("time", "lat", "lon"), shape, strict=True))
    attributes = {f"a{index}": "text" for index in range(10)}
    variables = dict.fromkeys("abcdefghij", (tuple(sizes), np.ones(shape), attributes))
    coordinates = {name: np.arange(float(length)) for name, length in sizes.items()}
    xr.Dataset(variables, coordinates).to_netcdf(cluster.directory / "a.nc")
    data = (cluster.directory / "a.nc").read_bytes()
    lost_end = lost_end or len(data)
    parts = [("first", 0, lost_start), ("second", lost_start, lost_end), ("first", lost_end, len(data))]
    cluster.publish_parts(version, data, [part for part in parts if part[1] < part[2]])
    return f"cep://{version}/a"


def measure_failure(reader_name, url, barrier):
    # Each instance of the filesystem has its own cache of locations.
    cep.CepFileSystem().info(url)
    barrier.wait()
    barrier.wait()
    started_at = time.monotonic()
    try:
        cep.read_dataset(url) if reader_name == "read_dataset" else xr.load_dataset(url, engine="h5netcdf")
    except cep.CepError as error:
        print(f"{reader_name}: {type(error).__name__} after {time.monotonic() - started_at:.1f} s")
        os._exit(int(time.monotonic() - started_at > DEADLINE_S))
    os._exit(2)


enter_namespaces()
cluster, hosts = Cluster(1), {"first": Host(), "second": Host()}
os.environ["CEP_CONFIG"] = str(cluster.config)
for name, host in hosts.items():
    cluster.add_holder(name, prefix=host.prefix)
urls = {
    "read_dataset": publish_snapshot("ocean@v1", (4, 60, 80), 16 << 10, 32 << 10),
    "load_dataset": publish_snapshot("ocean@v2", (2, 30, 40), 128 << 10, None),
}
drop_packets(hosts["first" if IS_CONTROL else "second"].prefix, "tcp sport != 7400")
context, statuses = multiprocessing.get_context("fork"), []
for has_leader in (True, False):
    barrier = context.Barrier(len(urls) + 1)
    processes = [context.Process(target=measure_failure, args=(*item, barrier)) for item in urls.items()]
    for process in processes:
        process.start()
    barrier.wait(TIMEOUT_S)
    if not has_leader:
        cluster.kill_server("scheduler-0")
    barrier.wait(TIMEOUT_S)
    timeout_at = time.monotonic() + TIMEOUT_S
    for name, process in zip(urls, processes, strict=True):
        process.join(max(timeout_at - time.monotonic(), 0))
        if process.exitcode is None:
            print(f"{name}: no error after {TIMEOUT_S} s with has_leader={has_leader}")
        statuses.append(1 if process.exitcode is None else process.exitcode)
        process.kill()
sys.exit(max(statuses))
