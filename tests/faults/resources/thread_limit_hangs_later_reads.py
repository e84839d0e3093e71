"""One failure to start fsspec's thread makes later dataset reads hang, after the limit has ended.

Trigger: no thread can start during one call of FIRST_CALL: `stream` (default) or `read_dataset`.
The preloaded `thread_limit.c` of the project's tests imitates the limit.
Expected: a result or an error. CONTROL=1 omits the limit.
"""

import os
import subprocess
import sys
from pathlib import Path

import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

PROGRAM = """
import cep, cep.dataset, faulthandler, os, sys
url, marker = sys.argv[1:]
client = cep.Client()
client.read(url)
open(marker, "w").close()
try:
    list(client.stream(url)) if os.environ.get("FIRST_CALL", "stream") == "stream" else cep.read_dataset(url)
except Exception as error:
    print(f"the first call raised {error!r}", flush=True)
os.unlink(marker)
faulthandler.dump_traceback_later(45, exit=True)
cep.read_dataset(url)
"""


def find_violations():
    with start_cluster() as cluster:
        directory, library = cluster.create_directory(), cluster.directory / "limit.so"
        source, marker = Path(__file__).parents[3] / "crates/cep/tests/cluster/thread_limit.c", cluster.directory / "marker"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        xr.Dataset({"sst": ("x", [1.0, 2.0])}).to_netcdf(directory / "a.nc")
        url = f"{cluster.create_version(directory)}/a.nc"
        variables = {"LD_PRELOAD": str(library), **({} if IS_CONTROL else {"THREAD_LIMIT_MARKER": str(marker)})}
        command = [sys.executable, "-c", PROGRAM, url, marker]
        result = subprocess.run(command, env=os.environ | variables, stderr=subprocess.PIPE, text=True, timeout=150)
        if "Timeout (" in result.stderr:
            yield f"read_dataset hangs after the limit has ended: {result.stderr[:600]}"
        else:
            assert result.returncode == 0, result.stderr


run_reproduction(find_violations)
