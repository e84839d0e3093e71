"""After an upgrade, the same call cannot download a deleted output again, although it passes all checks.

Trigger: the old release downloads three steps with an auxiliary coordinate. The user upgrades, deletes the output's three
documented files, and repeats the call. Expected: the download. Failure: "holds the state of another request".
CEP_OLD_PYTHON has the package of e2b03d5, and CEP_OLD_BINARY is its executable. CONTROL=1 also deletes `OUTPUT.cep/`.
"""

import os
import shutil
import subprocess
from pathlib import Path

import cep
import numpy as np
import xarray as xr
from harness import local_cluster
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

PROGRAM = "import cep, sys; cep.download_dataset(sys.argv[1], output=sys.argv[2], concat_dim='time')"


def find_violations():
    new_binary, local_cluster.BINARY = local_cluster.BINARY, Path(os.environ["CEP_OLD_BINARY"])
    with start_cluster() as cluster:
        directory, output = cluster.create_directory(), cluster.directory / "output.bin"
        for step in range(3):
            variables = {"T": (("time", "y", "x"), np.full((1, 200, 200), step))}
            coordinates = {"time": [step], "nav_lat": (("y", "x"), np.ones((200, 200)))}
            xr.Dataset(variables, coordinates).to_netcdf(directory / f"{step}.nc")
        url = f"{cluster.create_version(directory)}/*.nc"
        subprocess.run([os.environ["CEP_OLD_PYTHON"], "-c", PROGRAM, url, output], check=True)
        cluster.stop_processes()
        local_cluster.BINARY = new_binary
        cluster.start_processes()
        for suffix in ("", ".index.json", ".dataset.json"):
            os.unlink(f"{output}{suffix}")
        if IS_CONTROL:
            shutil.rmtree(f"{output}.cep")
        try:
            cep.download_dataset(url, output=output, concat_dim="time")
        except ValueError as error:
            yield str(error)


run_reproduction(find_violations)
