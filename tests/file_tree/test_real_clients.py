"""Unmodified programs give the same results through the mount and the gateway as on local files."""

import shutil
from collections.abc import Callable
from pathlib import Path

import duckdb
import netCDF4
import numpy as np
import pytest
import xarray as xr
from harness.file_tree import Server
from harness.local_cluster import Cluster
from obstore.store import HTTPStore, S3Store
from zarr.storage import ObjectStore

RunTool = Callable[..., str]
FORTRAN_EXAMPLE = Path(__file__).parents[2] / "examples/surface_mean.f90"


@pytest.fixture(params=["mount/3.nc", "mount/4.nc", "gateway/3.nc", "gateway/4.nc"])
def locations(
    request: pytest.FixtureRequest, ocean_directory: Path, ocean_version: str
) -> tuple[str, str]:
    """A NetCDF file in the cluster, and on the local disk."""
    interface, name = request.param.split("/")
    if interface == "mount":
        location = f"{request.getfixturevalue('mountpoint')}/{ocean_version}/{name}"
    else:
        location = (
            f"{request.getfixturevalue('gateway').info['url']}/{ocean_version}/{name}#mode=bytes"
        )
    return location, str(ocean_directory / name)


@pytest.fixture
def tool_locations(locations: tuple[str, str], run_tool: RunTool) -> tuple[str, str]:
    """The `locations` that the installed NetCDF library can open. Debian 12's reads no URL."""
    settings = Path(run_tool("nc-config", "--libdir").strip(), "libnetcdf.settings").read_text()
    if "#" in locations[0] and "Byte-Range Support:\tyes" not in settings:
        pytest.skip("needs a NetCDF library with byte-range support")
    return locations


def test_ncdump(run_tool: RunTool, tool_locations: tuple[str, str]) -> None:
    actual, expected = (run_tool("ncdump", "-n", "a", "-v", "lat", path) for path in tool_locations)
    assert actual == expected


def test_nco(
    run_tool: RunTool, tool_locations: tuple[str, str], ocean: xr.Dataset, tmp_path: Path
) -> None:
    run_tool("ncks", "-v", "thetao", "-d", "lev,2", tool_locations[0], "level.nc")
    assert np.array_equal(xr.load_dataset(tmp_path / "level.nc").thetao, ocean.thetao[:, 2:3])


def test_cdo(run_tool: RunTool, tool_locations: tuple[str, str]) -> None:
    actual, expected = (
        run_tool("cdo", "-s", "output", "-fldmean", path) for path in tool_locations
    )
    assert actual == expected and len(actual.split()) == 24


def test_netcdf4_python(locations: tuple[str, str], ocean: xr.Dataset) -> None:
    with netCDF4.Dataset(locations[0]) as dataset:
        assert np.array_equal(dataset["thetao"][:, 1::2, 10:20], ocean.thetao[:, 1::2, 10:20])


def test_fortran(
    run_tool: RunTool, tool_locations: tuple[str, str], ocean: xr.Dataset, tmp_path: Path
) -> None:
    run_tool("gfortran", FORTRAN_EXAMPLE, *run_tool("nf-config", "--fflags", "--flibs").split())
    means = list(map(float, run_tool(str(tmp_path / "a.out"), tool_locations[0]).split()))
    assert means == pytest.approx(ocean.thetao[:, 0].mean(["lat", "lon"]).values, rel=1e-4)


def test_gdal(
    cluster: Cluster,
    gateway: Server,
    mountpoint: Path,
    ocean_directory: Path,
    run_tool: RunTool,
    tmp_path: Path,
) -> None:
    run_tool("gdal_translate", "-co", "TILED=YES", ocean_directory / "3.nc", "a.tif")
    key = f"{cluster.create_version(tmp_path / 'a.tif')}/a.tif"
    host = gateway.info["s3_endpoint"].removeprefix("http://")
    options = (
        f"--config AWS_S3_ENDPOINT {host} --config AWS_HTTPS NO --config AWS_VIRTUAL_HOSTING NO"
    )

    def list_checksums(location: object) -> list[str]:
        lines = run_tool("gdalinfo", "-checksum", *options.split(), location).splitlines()
        return [line for line in lines if "Checksum=" in line]

    assert len(expected := list_checksums("a.tif")) == 24
    for location in [
        mountpoint / key,
        f"/vsicurl/{gateway.info['url']}/{key}",
        f"/vsis3/cep/{key}",
    ]:
        assert list_checksums(location) == expected


def test_tar(
    run_tool: RunTool, mountpoint: Path, ocean_version: str, ocean_directory: Path
) -> None:
    run_tool("tar", "-cf", "a.tar", "-C", mountpoint, ocean_version)
    run_tool("tar", "-xf", "a.tar")
    run_tool("diff", "-r", ocean_version, ocean_directory)


@pytest.mark.parametrize("interface", ["s3", "http"])
def test_rclone(
    run_tool: RunTool, gateway: Server, ocean_version: str, ocean_directory: Path, interface: str
) -> None:
    info = gateway.info
    remote = {
        "s3": f":s3,provider=Other,endpoint='{info['s3_endpoint']}',"
        f"access_key_id={info['access_key_id']},secret_access_key={info['secret_access_key']}:cep/",
        "http": f":http,url='{info['url']}':",
    }[interface]
    run_tool("rclone", "--config", "/dev/null", "copy", remote + ocean_version, "copy")
    run_tool("diff", "-r", "copy", ocean_directory)


def test_zarr(gateway: Server, mountpoint: Path, ocean_version: str, ocean_directory: Path) -> None:
    key, options = f"{ocean_version}/a.zarr", {"allow_http": True}
    keys = {name: gateway.info[name] for name in ("access_key_id", "secret_access_key")}
    s3_store = S3Store(
        "cep", prefix=key, endpoint=gateway.info["s3_endpoint"], client_options=options, **keys
    )
    http_store = HTTPStore(f"{gateway.info['url']}/{key}", client_options=options)
    expected = xr.open_zarr(ocean_directory / "a.zarr", chunks=None)
    for store, is_consolidated in [
        (mountpoint / key, False),
        (ObjectStore(s3_store, read_only=True), False),
        (ObjectStore(http_store, read_only=True), True),
    ]:
        assert xr.open_zarr(store, consolidated=is_consolidated, chunks=None).identical(expected)


def test_duckdb(cluster: Cluster, mountpoint: Path, tmp_path: Path) -> None:
    rows = "SELECT range AS x, hash(range) AS y FROM range(200000)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/0.parquet' (ROW_GROUP_SIZE 10000)")
    shutil.copy(tmp_path / "0.parquet", tmp_path / "1.parquet")
    pattern = mountpoint / cluster.create_version(tmp_path) / "*.parquet"
    result = duckdb.sql(f"SELECT sum(x) FROM '{pattern}' WHERE x >= 150000").fetchall()
    assert result == [(2 * sum(range(150_000, 200_000)),)]
