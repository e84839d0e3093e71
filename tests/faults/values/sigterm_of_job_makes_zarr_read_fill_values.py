"""SIGTERM for all processes of a job removes the mount under a reader that continues, and Zarr then returns NaN.

Trigger: a job runs `cep mount &` and a reader that handles SIGTERM in order to finish its step. All processes of the job get
SIGTERM at once, as from Slurm at preemption, `scancel` or the time limit, and from systemd with its default KillMode.
Expected: the stored values, or an error.
Failure: NaN. The mount unmounts at once, and a chunk in the empty directory is absent.
CONTROL=1 sends SIGKILL to the mount in place of SIGTERM, which gives ENOTCONN.
"""

import subprocess
import sys

import numpy as np
import xarray as xr
from harness.file_tree import start_server
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

READER = """
import signal, sys, xarray
signal.signal(signal.SIGTERM, lambda *_: None)
dataset = xarray.open_zarr(sys.argv[1], chunks=None)
print(dataset.x[0].values.sum(), flush=True)
input()
try:
    print(dataset.x[1].values.sum())
except OSError:
    print("error")
"""


def find_violations():
    with start_cluster() as cluster:
        source, mountpoint = cluster.create_directory(), cluster.create_directory()
        dataset = xr.Dataset({"x": (("time", "i"), np.ones((2, 100)))})
        dataset.to_zarr(source / "a.zarr", zarr_format=2, encoding={"x": {"chunks": (1, 100)}})
        version = cluster.create_version(source)
        with start_server(cluster.config, "mount", mountpoint) as mount:
            command = [sys.executable, "-c", READER, mountpoint / version / "a.zarr"]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as reader:
                assert reader.stdout.readline() == "100.0\n", "the first step is unreadable"
                reader.terminate()
                (mount.process.kill if IS_CONTROL else mount.process.terminate)()
                mount.process.wait(10)
                result = reader.communicate("\n", timeout=60)[0].strip()
        print(f"the sum of the second step is {result}")
        assert result, "the reader has failed"
        if result not in ("100.0", "error"):
            yield f"the sum of the second step is {result}; expected 100.0 or an error"


run_reproduction(find_violations)
