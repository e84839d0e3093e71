"""A new `download_dataset` skips all checks of several files if its path has a damaged `request`.

Trigger: `OUTPUT.cep/` remains from a deleted output of `cep get`, and its `request` is empty. The series `S`
lacks January, so `read_dataset` and a download to another path raise `ValueError`.
Expected: the same error. Failure: the call succeeds, and index 0 has `T` of January and `S` of February.
CONTROL=1 keeps `request` intact.
"""

from pathlib import Path

import cep
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory, output = cluster.create_directory(), cluster.directory / "output.bin"
        for name, months in {"T": [1, 2, 3], "S": [2, 3]}.items():
            for month in months:
                xr.Dataset({name: (("Time", "x"), [[month]])}).to_netcdf(directory / f"{month}_{name}.nc")
        version = cluster.create_version(directory)
        cluster.run_command("get", version, "1_T.nc", "--output", output)
        output.unlink()
        if not IS_CONTROL:
            Path(f"{output}.cep/request").write_bytes(b"")
        try:
            cep.download_dataset(f"{version}/*.nc", concat_dim="Time", isel={"Time": 0}, output=output)
        except ValueError:
            return
        result = cep.open_output(output)
        if result["T"].item() != result["S"].item():
            yield f"index 0 has T of month {result['T'].item()} and S of month {result['S'].item()}"


run_reproduction(find_violations)
