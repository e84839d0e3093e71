"""The cluster, the servers and the versions that the tests of the mount and the gateway share."""

import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness.file_tree import MIB, Server, create_content, start_mount, start_server, write_files
from harness.local_cluster import Cluster, start_cluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    with start_cluster(node_count=2) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def mountpoint(cluster: Cluster) -> Iterator[Path]:
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("needs /dev/fuse")
    with start_mount(cluster) as mountpoint:
        yield mountpoint


@pytest.fixture(scope="session")
def gateway(cluster: Cluster) -> Iterator[Server]:
    """A gateway, which is also the only endpoint that the environment gives to S3 clients."""
    with start_server(cluster.config, "gateway") as server, pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                patch.delenv(name)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("AWS_ENDPOINT_URL", server.info["s3_endpoint"])
        patch.setenv("AWS_ACCESS_KEY_ID", server.info["access_key_id"])
        patch.setenv("AWS_SECRET_ACCESS_KEY", server.info["secret_access_key"])
        yield server


@pytest.fixture(scope="session")
def files() -> dict[str, bytes]:
    names = ["a.txt", "a/b", "a/c/d", "a0", "ü &<x>+%20#?\"'.txt", "a b/=;,@"]
    files = {name: name.encode() for name in names}
    return files | {"empty": b"", "large": create_content(90 * MIB + 1)}


@pytest.fixture(scope="session")
def version(cluster: Cluster, files: dict[str, bytes]) -> str:
    return cluster.create_version(write_files(cluster, files), (0, 1))


@pytest.fixture(scope="session")
def many_names() -> list[str]:
    """More names than the leader lists in three pages, in the order of S3."""
    names = (f"d/{index:05}{'x' * 200}{'/f' * (index % 7 == 0)}" for index in range(7000))
    return sorted(names)


@pytest.fixture(scope="session")
def many_files_version(cluster: Cluster, many_names: list[str]) -> str:
    return cluster.create_version(write_files(cluster, dict.fromkeys(many_names, b"")))


@pytest.fixture(scope="session")
def ocean() -> xr.Dataset:
    values = np.random.default_rng(1).random((4, 6, 90, 180), dtype="f4")
    coordinates = {
        "time": ("time", np.arange(4.0), {"units": "days since 2000-01-01"}),
        "lev": np.arange(6.0),
        "lat": ("lat", np.arange(-89.0, 90, 2), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(1.0, 360, 2), {"units": "degrees_east"}),
    }
    return xr.Dataset({"thetao": (tuple(coordinates), values)}, coordinates)


@pytest.fixture(scope="session")
def ocean_directory(cluster: Cluster, ocean: xr.Dataset) -> Path:
    directory = cluster.create_directory()
    ocean.to_netcdf(directory / "3.nc", format="NETCDF3_64BIT", unlimited_dims=["time"])
    ocean.to_netcdf(directory / "4.nc", encoding={"thetao": {"zlib": True}})
    # The chunks of the last step are absent, which is how Zarr stores fill values.
    with_fill_values = ocean.assign(thetao=ocean.thetao.where(ocean.time < 3))
    with_fill_values.to_zarr(directory / "a.zarr", encoding={"thetao": {"chunks": (1, 3, 90, 180)}})
    return directory


@pytest.fixture(scope="session")
def ocean_version(cluster: Cluster, ocean_directory: Path) -> str:
    return cluster.create_version(ocean_directory)


@pytest.fixture
def run_tool(tmp_path: Path) -> Callable[..., str]:
    """Runs a program in `tmp_path`, and returns its output. Skips the test if it is missing."""

    def run_tool(name: str, *arguments: object) -> str:
        if not shutil.which(name):
            pytest.skip(f"needs {name}")
        command = [name, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
        assert result.returncode == 0, f"{command}: {result.stderr}"
        return result.stdout

    return run_tool
