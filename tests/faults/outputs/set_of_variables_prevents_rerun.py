"""The same call of `download_dataset` succeeds again in a new process, also if `variables` is a set."""

import os
import subprocess
import sys

import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

VARIABLES = "['thetao', 'so', 'uo']" if IS_CONTROL else "{'thetao', 'so', 'uo'}"
PROGRAM = f"import sys, cep; cep.download_dataset(sys.argv[1], {VARIABLES}, output=sys.argv[2])"


def find_violations():
    with start_cluster() as cluster:
        source = cluster.create_directory() / "ocean.nc"
        xr.Dataset({name: ("x", [1.0, 2.0]) for name in ("thetao", "so", "uo")}).to_netcdf(source, engine="scipy")
        url, output = f"{cluster.create_version(source)}/ocean.nc", cluster.directory / "basin.bin"
        for run_number in (1, 2, 3):
            # By default each process has a random seed.
            environment = {**os.environ, "PYTHONHASHSEED": str(run_number)}
            command = [sys.executable, "-c", PROGRAM, url, output]
            result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
            if result.returncode:
                assert run_number > 1, result.stderr
                yield f"run {run_number}: {result.stderr.splitlines()[-1]}"


if __name__ == "__main__":
    run_reproduction(find_violations)
