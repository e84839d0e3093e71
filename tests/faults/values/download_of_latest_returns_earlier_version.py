"""`download_dataset` of `NAME@latest` with `overwrite=True` returns a version that was superseded before the call.

Trigger: a selection of `ocean@latest` is downloaded completely. A download of another selection to the same output is interrupted
with Ctrl-C. A new version is sealed, and the first call is repeated. That call has no unfinished request to resume.
Expected: the values of the new version, or an error. CONTROL=1 omits the interrupted download.
"""

import signal
import subprocess
import time
from pathlib import Path

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, PYTHON, run_reproduction

URL = "cep://ocean@latest/a.nc"
PROGRAM = """
import cep, sys
cep.download_dataset(sys.argv[1], output=sys.argv[2], overwrite=True, storage_options={"download_limit": "500kB"})
"""


def seal_version(cluster, value):
    directory = cluster.create_directory()
    xr.Dataset({"sst": (("time", "x"), np.full((20, 100_000), value, "f4"))}).to_netcdf(directory / "a.nc")
    return cluster.create_version(directory)


def interrupt_other_download(output):
    process = subprocess.Popen([PYTHON, "-c", PROGRAM, URL, output], stderr=subprocess.DEVNULL)
    deadline = time.monotonic() + 60
    while not Path(f"{output}.cep/payload").exists():
        assert process.poll() is None and time.monotonic() < deadline, "the second download has not started"
        time.sleep(0.05)
    time.sleep(1)
    process.send_signal(signal.SIGINT)
    assert process.wait(30) != 0, "the second download has completed"


def find_violations():
    with start_cluster() as cluster:
        seal_version(cluster, 1)
        output = cluster.create_directory() / "first-step.bin"
        cep.download_dataset(URL, isel={"time": 0}, output=output, overwrite=True)
        if not IS_CONTROL:
            interrupt_other_download(output)
        latest_version = seal_version(cluster, 2)
        try:
            download = cep.download_dataset(URL, isel={"time": 0}, output=output, overwrite=True)
        except cep.CepError:
            return
        with cep.open_output(output) as dataset:
            if (value := float(dataset.sst[0])) != 2:
                yield f"the output has {value} of {download.version}; expected 2.0 of {latest_version}"


run_reproduction(find_violations)
