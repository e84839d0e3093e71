"""Ctrl-C ends a `cep mount &` of a shell script, although the shell has set SIGINT to be ignored, and Zarr then returns NaN.

Trigger: a script starts `cep mount &`, as in docs/mount-and-gateway.md, and then an interactive reader. The process group gets
SIGINT, as from Ctrl-C or from the interrupt button of Jupyter. The reader catches `KeyboardInterrupt`, and reads the next step.
Expected: the stored values. POSIX shells ignore SIGINT in an asynchronous command, so that it survives Ctrl-C.
Failure: NaN. The mount replaces the inherited SIG_IGN and unmounts, and a chunk in the empty directory is absent.
CONTROL=1 starts the mount with `setsid`.
"""

import os
import signal
import subprocess
import sys

import numpy as np
import xarray as xr
from harness.file_tree import unmount
from harness.local_cluster import BINARY, start_cluster
from harness.script import IS_CONTROL, run_reproduction

SCRIPT = """
$PREFIX "$CEP" mount "$MOUNTPOINT" >/dev/null &
until mountpoint -q "$MOUNTPOINT"; do sleep 0.1; done
exec "$PYTHON" -c "$READER" "$MOUNTPOINT/$VERSION/a.zarr"
"""
READER = """
import sys, time, xarray
dataset = xarray.open_zarr(sys.argv[1], chunks=None)
try:
    print(dataset.x[0].values.sum(), flush=True)
    time.sleep(60)
except KeyboardInterrupt:
    time.sleep(2)
print(dataset.x[1].values.sum(), flush=True)
"""


def find_violations():
    with start_cluster() as cluster:
        source, mountpoint = cluster.create_directory(), cluster.create_directory()
        dataset = xr.Dataset({"x": (("time", "i"), np.ones((2, 100)))})
        dataset.to_zarr(source / "a.zarr", zarr_format=2, encoding={"x": {"chunks": (1, 100)}})
        variables = {
            "PREFIX": "setsid" if IS_CONTROL else "",
            "CEP": str(BINARY),
            "MOUNTPOINT": str(mountpoint),
            "PYTHON": sys.executable,
            "READER": READER,
            "VERSION": cluster.create_version(source),
        }
        options = {"env": os.environ | variables, "stdout": subprocess.PIPE, "text": True, "start_new_session": True}
        with subprocess.Popen(["bash", "-c", SCRIPT], **options) as reader:
            try:
                assert reader.stdout.readline() == "100.0\n", "the first step is unreadable"
                os.killpg(reader.pid, signal.SIGINT)
                result = reader.stdout.readline().strip()
                reader.wait(10)
            finally:
                unmount(mountpoint)
        print(f"the sum of the second step is {result}")
        assert result, "the reader has failed"
        if result != "100.0":
            yield f"the sum of the second step is {result}; expected 100.0"


run_reproduction(find_violations)
