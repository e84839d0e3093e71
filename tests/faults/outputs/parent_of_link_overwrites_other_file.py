"""`download_dataset` resolves `link/..` lexically, and so replaces another file than `output` names.

Trigger: `home/run` is a symbolic link to `scratch/run`, and `output` is `home/run/../basin.bin` with `overwrite=True`.
Expected: `scratch/basin.bin` is written, as by `open`, `cep get` and `Client.download`.
Failure: the user's `home/basin.bin` is replaced, and `output` does not exist. CONTROL=1 resolves the path first.
"""

import cep
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source, home, scratch = (cluster.create_directory() for _ in range(3))
        xr.Dataset({"thetao": ("x", [1.0, 2.0])}).to_netcdf(source / "a.nc")
        (scratch / "run").mkdir()
        (home / "run").symlink_to(scratch / "run")
        (home / "basin.bin").write_bytes(b"user data")
        output = home / "run/../basin.bin"
        url = f"{cluster.create_version(source)}/a.nc"
        cep.download_dataset(url, output=output.resolve() if IS_CONTROL else output, overwrite=True)
        if (home / "basin.bin").read_bytes() != b"user data":
            yield "a file that output does not name was replaced"
        if not output.exists():
            yield "output does not exist after the download"


run_reproduction(find_violations)
