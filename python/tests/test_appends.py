"""Versions whose files are appended to in place."""

import shutil
import subprocess
import sys
import time
import uuid
from pathlib import Path
from typing import Any

import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from local_cluster import LocalCluster, run_command, start_cluster

import cep

ZARR_FORMATS = [{}] if zarr.__version__.startswith("2.") else [{"zarr_format": n} for n in (2, 3)]

pytestmark = pytest.mark.filterwarnings("ignore:.*onsolidated metadata")


def create_steps(start: int, stop: int) -> xr.Dataset:
    values = np.stack([np.random.default_rng(i).random((90, 110)) for i in range(start, stop)])
    times = np.arange(start, stop, dtype="f8")
    return xr.Dataset({"thetao": (("time", "y", "x"), values)}, {"time": times})


def seal_step(cluster: LocalCluster, name: str, step: int, path: Path, **options: Any) -> None:  # noqa: ANN401
    parent = f"{name}@latest" if step else None
    node_directory = cluster.get_node_directory(0)
    cluster.client.publish(
        f"{name}@{step}", path, node_directory, appendable=True, parent=parent, **options
    )
    cluster.client.seal(f"{name}@{step}")


def list_copies(cluster: LocalCluster) -> set[Path]:
    return set(cluster.get_node_directory(0).glob("versions/*/*.preserved-*"))


def assert_versions(cluster: LocalCluster, name: str, path: str, step_count: int) -> None:
    for step in range(step_count):
        actual = cep.read_dataset(f"cep://{name}@{step}/{path}", config=cluster.config)
        xr.testing.assert_equal(actual, create_steps(0, step + 1))
        run_command("--config", cluster.config, "scrub", f"{name}@{step}")


@pytest.mark.parametrize("dimension", [None, "time"])
@pytest.mark.parametrize("options", ZARR_FORMATS)
def test_appends_to_a_zarr_store_leave_earlier_versions_intact(
    cluster: LocalCluster, tmp_path: Path, options: dict[str, Any], dimension: str | None
) -> None:
    name, path = f"run-{uuid.uuid4().hex}", tmp_path / "o.zarr"
    encoding = {"thetao": {"chunks": (2, 45, 50)}, "time": {"chunks": (4,)}}
    create_steps(0, 1).to_zarr(path, encoding=encoding, **options)
    for step in range(3):
        earlier_copies = list_copies(cluster)
        seal_step(cluster, name, step, tmp_path, append_dim=dimension)
        if step == 1:
            # The chunks are full along time, and 2 of the 6 are partial along x.
            sizes = [copy.stat().st_size for copy in list_copies(cluster) - earlier_copies]
            assert sum(size > 5000 for size in sizes) == (0 if dimension else 2)
        create_steps(step + 1, step + 2).to_zarr(path, append_dim="time", **options)
    assert_versions(cluster, name, "o.zarr", 3)
    with pytest.raises(cep.InvalidRequestError, match=r'no published Zarr array .* "tiem"'):
        seal_step(cluster, name, 3, tmp_path, append_dim="tiem")


def test_rewritten_variable_without_the_dimension_stays_intact(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    name, path = f"run-{uuid.uuid4().hex}", tmp_path / "o.zarr"
    dataset = create_steps(0, 1).assign(depth=(("y", "x"), np.ones((90, 110))))
    codec = numcodecs.GZip()
    encoding = {"compressors": [codec]} if ZARR_FORMATS[0] else {"compressor": codec}
    dataset.to_zarr(path, encoding={"depth": encoding}, **ZARR_FORMATS[0])
    seal_step(cluster, name, 0, tmp_path, append_dim="time")
    # An append by xarray writes the chunk again, and gzip stores the time from offset 4.
    with (path / "depth/0.0").open("r+b") as file:
        file.seek(4)
        file.write(b"\1\0\0\0")
    actual = cep.read_dataset(f"cep://{name}@0/o.zarr", config=cluster.config)
    xr.testing.assert_equal(actual, dataset)
    with pytest.raises(cep.InvalidRequestError, match=r"depth.*gzip.*--append-dim"):
        seal_step(cluster, name, 1, tmp_path)


def test_copied_data_directory_serves_its_own_copies(tmp_path: Path) -> None:
    path = tmp_path / ".zgroup"
    path.write_text("{}")
    with start_cluster(tmp_path / "old", node_count=1) as cluster:
        seal_step(cluster, "run", 0, path)
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    with start_cluster(tmp_path / "new", node_count=1) as cluster:
        assert cluster.client.read("run@0/.zgroup") == b"{}"
        shutil.rmtree(tmp_path / "old")
        run_command("--config", cluster.config, "scrub", "run@0")


def test_appends_to_netcdf_3_leave_earlier_versions_intact_until_their_removal(
    own_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster, path = own_cluster, tmp_path / "o.nc"
    create_steps(0, 1).to_netcdf(path, format="NETCDF3_64BIT", unlimited_dims=["time"])
    for step in range(3):
        seal_step(cluster, "run", step, path)
        with netCDF4.Dataset(path, "a") as file:
            file["time"][step + 1] = step + 1
            file["thetao"][step + 1] = create_steps(step + 1, step + 2).thetao.values[0]
    run_command("cluster", "down", cluster.directory)
    run_command("cluster", "up", cluster.directory)
    assert_versions(cluster, "run", "o.nc", 3)
    assert [copy.stat().st_size for copy in list_copies(cluster)] == [65536] * 3
    with pytest.raises(cep.InvalidRequestError, match="cep replicate"):
        cluster.client.publish("run@2", path, cluster.get_node_directory(1), appendable=True)

    with pytest.raises(AssertionError, match="exited with 2.*65536 bytes of pinned copies"):
        run_command("--config", cluster.config, "rm", "run@0")
    for step in range(3):
        run_command("--config", cluster.config, "rm", f"run@{step}", "--delete-pinned-copies")
    while list_copies(cluster):
        time.sleep(0.05)
    assert path.exists() and not list(cluster.get_node_directory(0).glob("orphaned/*"))


def test_replicas_must_agree_on_appendable(cluster: LocalCluster) -> None:
    version, path = cluster.create_version_name(), cluster.write_files({".zgroup": b"{}"})
    cluster.client.publish(version, path, cluster.get_node_directory(0), appendable=True)
    cluster.client.publish(version, path, cluster.get_node_directory(1))
    with pytest.raises(cep.InvalidRequestError, match="same options on both"):
        cluster.client.seal(version)
    cluster.client.publish(version, path, cluster.get_node_directory(1), appendable=True)
    cluster.client.seal(version)


def test_netcdf_4_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    create_steps(0, 1).to_netcdf(tmp_path / "o.nc", format="NETCDF4")
    arguments = ["publish", "hdf@1", tmp_path, "--node", cluster.get_node_directory(0)]
    command = [sys.executable, "-m", "cep", *arguments, "--appendable"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 2 and "NetCDF-4" in result.stderr
