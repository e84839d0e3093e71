"""After an upgrade, a deleted output is downloaded again without the checks of the new release.

Trigger: the old release downloads a series that lacks January, with shifted values. The user upgrades, deletes the
output's three documented files, and repeats the call. `OUTPUT.cep/` remains.
Expected: `ValueError`, as from `read_dataset`. Failure: every byte is transferred again, with the shifted values.
CEP_OLD_PYTHON has the package of e2b03d5, and CEP_OLD_BINARY is its executable. CONTROL=1 also deletes `OUTPUT.cep/`.
"""

import os
import shutil
import subprocess
from pathlib import Path

import cep
import xarray as xr
from harness import local_cluster
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

OPTIONS = {"concat_dim": "Time", "isel": {"Time": 0}}
PROGRAM = f"import cep, sys; cep.download_dataset(sys.argv[1], output=sys.argv[2], **{OPTIONS})"


def find_violations():
    new_binary, local_cluster.BINARY = local_cluster.BINARY, Path(os.environ["CEP_OLD_BINARY"])
    with start_cluster() as cluster:
        directory, output = cluster.create_directory(), cluster.directory / "output.bin"
        for name, months in {"T": [1, 2, 3], "S": [2, 3]}.items():
            for month in months:
                xr.Dataset({name: (("Time", "x"), [[month]])}).to_netcdf(directory / f"{month}_{name}.nc")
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
            summary = cep.download_dataset(url, output=output, **OPTIONS)
        except ValueError:
            return
        result = cep.open_output(output)
        if result["T"].item() != result["S"].item():
            yield f"{summary}: index 0 has T of month {result['T'].item()} and S of month {result['S'].item()}"


run_reproduction(find_violations)
