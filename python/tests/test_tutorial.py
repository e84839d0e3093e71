"""Runs the commands of `docs/tutorial.md`."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import xarray as xr
from local_cluster import run_command

REPOSITORY = Path(__file__).parents[2]


def test_tutorial(tmp_path: Path) -> None:
    text = (REPOSITORY / "docs/tutorial.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = {**os.environ, "PATH": search_path, "TMPDIR": str(tmp_path)}
    try:
        output = subprocess.check_output(
            ["bash", "-euo", "pipefail", "-c", script], cwd=REPOSITORY, env=environment, text=True
        )
    finally:
        for cluster_directory in tmp_path.glob("*/cluster"):
            run_command("cluster", "down", cluster_directory)
    assert f"`{output.splitlines()[-1]}`" in text
    [excerpt] = re.findall(r"```python\n(.*?)    \.\.\.", text, re.DOTALL)
    assert excerpt in (REPOSITORY / "examples/tutorial/band_mean.py").read_text()

    original = xr.combine_by_coords(
        [xr.load_dataset(path) for path in tmp_path.glob("*/rank-*/*.nc")]
    )
    basin = original.thetao.isel(depth=slice(3), lon=np.r_[290:360, :20])
    result = xr.load_dataarray(next(tmp_path.glob("*/result.nc")))
    for task, south in enumerate(range(-60, 60, 30)):
        band = basin.sel(lat=slice(south, south + 30))
        expected = band.weighted(np.cos(np.radians(band.lat))).mean(["depth", "lat", "lon"])
        xr.testing.assert_allclose(result.sel(band=task, drop=True), expected)
