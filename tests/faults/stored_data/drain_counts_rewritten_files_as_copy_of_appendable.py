"""A drain must protect the copies of `--appendable`.

Trigger: a Zarr store is on a file system that `a` and `b` share. `a` publishes it with `--appendable`. After the seal, `b`
publishes the same path as a replica, for which that option is refused. `a` is drained and stopped, and the model appends a step.
Expected: the version is readable. CONTROL=1 publishes no replica.
"""

import time

import numpy
import xarray
from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction

VERSION = "run@step-0"


def create_step(step):
    return xarray.Dataset({"sst": (("time", "x"), numpy.random.rand(1, 1000))}, coords={"time": [step]})


def find_violations():
    cluster = start_cluster("a", "b", "c")
    store = cluster.directory / "store.zarr"
    create_step(0).to_zarr(store, encoding={"sst": {"chunks": (10, 1000)}})
    expected = {str(x.relative_to(store)): x.read_bytes() for x in store.rglob("*") if x.is_file()}
    cluster.publish_path(VERSION, store, "a", "--appendable", "--append-dim=time")
    cluster.run_command("seal", VERSION)
    if not IS_CONTROL:
        cluster.publish_path(VERSION, store, "b")
    if cluster.run_as(cluster.config, "drain", "a").returncode:
        return
    cluster.kill_server("a")
    create_step(1).to_zarr(store, append_dim="time")
    time.sleep(2)
    status, actual = cluster.download_tree(cluster.config, VERSION, "--timeout=60s")
    if status or actual != expected:
        yield f"after a drain with status 0 and an append, the download exits with {status}"


run_reproduction(find_violations)
