"""Runs the code of `docs/dask.md` and `docs/training.md`."""

import re
import runpy
import subprocess
import sys
from pathlib import Path

import distributed
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster

DOCUMENTS = Path(__file__).parents[2] / "docs"
OCEAN = xr.Dataset(
    {"thetao": (("time", "depth", "lat", "lon"), np.random.default_rng(1).random((3, 2, 18, 36)))},
    {
        "time": xr.date_range("2020-01-01", periods=3),
        "lat": np.arange(-85, 90, 10),
        "lon": np.arange(0, 360, 10),
    },
)


@pytest.fixture(scope="module", autouse=True)
def publish_ocean(cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory) -> None:
    directory = tmp_path_factory.mktemp("ocean")
    for day in range(3):
        encoding = {"thetao": {"zlib": True}}
        OCEAN.isel(time=[day]).to_netcdf(directory / f"day-{day}.nc", encoding=encoding)
    cluster.client.publish("guide@v1", directory, cluster.get_node_directory(0))
    cluster.client.seal("guide@v1")


def write_program(name: str, directory: Path) -> Path:
    code = "".join(re.findall(r"```python\n(.*?)```", (DOCUMENTS / name).read_text(), re.DOTALL))
    (path := directory / "program.py").write_text(code.replace("ocean@v1", "guide@v1"))
    return path


def test_dask_guide(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    path = write_program("dask.md", tmp_path)
    options = {"protocol": "tcp", "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    with distributed.LocalCluster(n_workers=2, processes=False, **options) as workers:
        path.write_text(path.read_text().replace("tcp://scheduler:8786", workers.scheduler_address))
        results = runpy.run_path(str(path))
    xr.testing.assert_allclose(results["surface"], OCEAN.thetao.isel(depth=0).mean("time"))
    region = OCEAN.thetao.sel(lat=slice(-30, 30), lon=[*range(300, 360, 10), 0, 10, 20])
    xr.testing.assert_allclose(results["series"], region.mean(["depth", "lat", "lon"]))


def test_training_guide(tmp_path: Path) -> None:
    command = [sys.executable, write_program("training.md", tmp_path)]
    lines = subprocess.check_output(command, text=True).splitlines()
    assert len(lines) == 8
    for step, line in enumerate(lines):
        corners = np.random.default_rng(step).integers([3, 3, 21], size=(32, 3))
        batch = np.stack([OCEAN.thetao.values[t, :, y : y + 16, x : x + 16] for t, y, x in corners])
        assert line == f"{batch.shape} {batch.mean()}"
