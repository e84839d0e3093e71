"""`cep.read_dataset` and xarray on `cep://`, compared with xarray on the original files."""

import tracemalloc
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from sample_data import WRITERS, build_snapshot, get_real_file, write_zarr

import cep

BASIN = {"depth": slice(0, 200), "lat": slice(-30, 30), "lon": slice(280, 360)}

pytestmark = pytest.mark.filterwarnings("ignore:Failed to open Zarr store with consolidated")


@pytest.fixture(scope="module", params=WRITERS)
def path(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("dataset") / request.param
    WRITERS[request.param](build_snapshot(5, 2), path)
    return path


@pytest.fixture(scope="module")
def original(path: Path) -> xr.Dataset:
    return xr.load_dataset(path, engine="zarr" if path.is_dir() else "netcdf4")


@pytest.fixture(scope="module")
def url(cluster: LocalCluster, path: Path) -> str:
    return f"cep://{cluster.publish_path(path.parent, [0, 1])}/{path.name}"


def assert_same(result: xr.Dataset, expected: xr.Dataset) -> None:
    xr.testing.assert_identical(result, expected)
    numeric_names = [
        name for name, values in expected.variables.items() if values.dtype.kind in "iuf"
    ]
    assert [result[name].dtype for name in numeric_names] == [
        expected[name].dtype for name in numeric_names
    ]


def test_whole_dataset(url: str, original: xr.Dataset) -> None:
    assert_same(cep.read_dataset(url), original)


def test_basin(url: str, original: xr.Dataset) -> None:
    result = cep.read_dataset(url, ["thetao", "so"], sel=BASIN)
    assert_same(result, original[["thetao", "so"]].sel(BASIN))


@pytest.mark.parametrize("longitudes", [slice(341, 21), slice(-19, 21), slice(341, 381)])
def test_box_across_the_longitude_boundary(
    url: str, original: xr.Dataset, longitudes: slice
) -> None:
    result = cep.read_dataset(url, sel={"lon": longitudes, "lat": slice(-80, 0)})
    expected = original.sel(lon=[*range(341, 360, 2), *range(1, 22, 2)], lat=slice(-80, 0))
    assert_same(result, expected)


def test_scalars_lists_and_steps(url: str, original: xr.Dataset) -> None:
    sel = {"time": "2015-01-02", "lat": [31, -89, 31, 7, 89]}
    isel = {"depth": slice(None, None, -2), "lon": slice(3, 170, 11)}
    assert_same(cep.read_dataset(url, sel=sel, isel=isel), original.sel(sel).isel(isel))


def test_reader_serves_several_selections(url: str, original: xr.Dataset) -> None:
    with cep.DatasetReader(url) as reader:
        reader.read().thetao.values[:] = 0
        for time in range(2):
            assert_same(reader.read(isel={"time": time}), original.isel(time=time))


def test_empty_selection(url: str, original: xr.Dataset) -> None:
    sel = {"depth": slice(1, 2)}
    assert_same(cep.read_dataset(url, "thetao", sel=sel), original[["thetao"]].sel(sel))


def test_xarray_opens_the_url(url: str, path: Path, original: xr.Dataset) -> None:
    is_netcdf3 = path.name in ("classic.nc", "records.nc")
    engine = "zarr" if path.is_dir() else "scipy" if is_netcdf3 else "h5netcdf"
    source = cep.CepFileSystem().open(url) if is_netcdf3 else url
    with xr.open_dataset(source, engine=engine) as dataset:
        xr.testing.assert_equal(dataset.sel(BASIN), original.sel(BASIN))


def test_readme_example(cluster: LocalCluster, url: str, original: xr.Dataset) -> None:
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    example = readme.split("```python\n")[1].split("```")[0]
    namespace: dict[str, object] = {}
    exec(example.replace("cep://ocean@v1/snapshot.nc", url), namespace)
    assert_same(namespace["basin"], original[["thetao", "so"]].sel(BASIN))


@pytest.mark.parametrize("name", ["records.nc", "contiguous.nc", "chunked.nc"])
def test_basin_transfers_little_more_than_its_bytes(
    cluster: LocalCluster, tmp_path: Path, name: str
) -> None:
    WRITERS[name](build_snapshot(26, 0.5)[["thetao", "so"]], tmp_path / name)
    url = f"{cluster.publish_path(tmp_path / name)}/{name}"
    cep.CepFileSystem.clear_instance_cache()
    result = cep.read_dataset(url, sel={**BASIN, "depth": slice(0, 400)})
    selected_bytes = result.thetao.nbytes + result.so.nbytes
    assert selected_bytes == 7_987_200
    statistics = cep.CepFileSystem().client.get_statistics()
    assert selected_bytes < statistics.direct_wire_bytes <= 1.7 * selected_bytes
    (tmp_path / name).unlink()


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_unusual_storage(cluster: LocalCluster, tmp_path: Path, file_format: str) -> None:
    """A single record variable of odd size, unwritten data, and a descending coordinate."""
    path = tmp_path / "unusual.nc"
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        file.setncattr("variables", "a name that scipy uses itself")
        file.createDimension("record", None)
        file.createDimension("y", 3)
        file.createVariable("y", "f4", ["y"])[:] = [0.3, 0.2, 0.1]
        file.createVariable("odd", "i2", ["record", "y"])[:] = np.arange(15).reshape(5, 3)
        file.createVariable("unwritten", "f4", ["y"], fill_value=-1)
        file.createVariable("sparse", "f8", ["y"], fill_value=-1, chunksizes=[1])[1] = 7
    url, original = f"{cluster.publish_path(path)}/{path.name}", xr.load_dataset(path)
    assert_same(cep.read_dataset(url), original)
    result = cep.read_dataset(url, sel={"y": slice(0.05, 0.25)}, isel={"record": [3, 1]})
    assert_same(result, original.isel(y=[1, 2], record=[3, 1]))


def test_characters_are_not_concatenated_on_request(url: str, path: Path) -> None:
    engine = "zarr" if path.is_dir() else "netcdf4"
    expected = xr.load_dataset(path, engine=engine, concat_characters=False)
    result = cep.read_dataset(url, concat_characters=False)
    assert result.zos.isnull().any()
    assert_same(result, expected)


def test_nearest_values(url: str, original: xr.Dataset) -> None:
    result = cep.read_dataset(url, sel={"lat": 10.2, "depth": slice(0, 100)}, method="nearest")
    assert_same(result, original.sel(lat=11, depth=slice(0, 100)))
    with pytest.raises(KeyError):
        cep.read_dataset(url, sel={"lat": 10.2}, method="nearest", tolerance=0.5)


def test_sharded_read_transfers_only_the_selected_chunks(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    encoding = {"chunks": (1, 1, 20, 20), "shards": (1, 4, 180, 360), "compressors": None}
    dataset = build_snapshot(4, 1)[["so"]]
    write_zarr(dataset, tmp_path / "a.zarr", encoding={"so": encoding})
    url = f"{cluster.publish_path(tmp_path)}/a.zarr"
    cep.CepFileSystem.clear_instance_cache()
    isel = {"lat": slice(20, 160), "lon": slice(100, 200)}
    result = cep.read_dataset(url, isel=isel)
    assert_same(result, dataset.isel(isel))
    assert cep.CepFileSystem().client.get_statistics().direct_wire_bytes < 1.3 * result.so.nbytes


@pytest.mark.parametrize("file_format", ["NETCDF3_64BIT", "NETCDF4"])
def test_large_read_needs_little_more_memory_than_its_result(
    cluster: LocalCluster, tmp_path: Path, file_format: str
) -> None:
    """Neither decoding nor reordering copies the whole result. `bench/python` measures the RSS."""
    values = np.arange(10_000_000, dtype="f4").reshape(10, 1000, 1000)
    original = xr.Dataset({"v": (("z", "y", "lon"), values)}, {"lon": np.arange(1000) * 0.36})
    original.to_netcdf(tmp_path / "a.nc", format=file_format, encoding={"v": {"_FillValue": -1}})
    with cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/a.nc") as reader:
        tracemalloc.start()
        result = reader.read(sel={"lon": slice(-180, 179.9)})
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert_same(result, original.roll(lon=500, roll_coords=True))
    assert peak_bytes < 1.15 * values.nbytes
    (tmp_path / "a.nc").unlink()


def test_curvilinear_grid_of_a_real_file(cluster: LocalCluster) -> None:
    path = get_real_file("nemo_1m_20150101-20150201_grid-T.nc")
    url = f"cep://{cluster.publish_path(path)}/{path.name}"
    original = xr.load_dataset(path)
    assert_same(cep.read_dataset(url), original)
    with xr.open_dataset(url, engine="h5netcdf") as dataset:
        xr.testing.assert_equal(dataset.tos, original.tos)

    result = cep.read_dataset(
        url, "tos", sel={"nav_lat": slice(-30, 30), "nav_lon": slice(280, 360)}
    )
    is_inside = (abs(original.nav_lat) <= 30) & (original.nav_lon >= -80) & (original.nav_lon <= 0)
    expected = original[["tos"]].isel(y=is_inside.any("x").values, x=is_inside.any("y").values)
    assert_same(result, expected)


def test_reports_invalid_arguments(cluster: LocalCluster, tmp_path: Path) -> None:
    WRITERS["contiguous.nc"](build_snapshot(2, 30), tmp_path / "a.nc")
    (tmp_path / "text").write_text("not a dataset")
    (tmp_path / "truncated.nc").write_bytes(b"CDF\x01\0\0")
    version = cluster.publish_path(tmp_path)
    url = f"{version}/a.nc"
    for options in ({"variables": "absent"}, {"sel": {"absent": 1}}, {"isel": {"absent": 1}}):
        with pytest.raises(KeyError, match="absent"):
            cep.read_dataset(url, **options)
    with pytest.raises(cep.InvalidRequestError, match="depth"):
        cep.read_dataset(url, sel={"depth": 0}, isel={"depth": 0})
    with pytest.raises(cep.InvalidRequestError, match="not a NetCDF file"):
        cep.read_dataset(f"{version}/text")
    with pytest.raises(cep.InvalidRequestError, match="NetCDF-3 header"):
        cep.read_dataset(f"{version}/truncated.nc")
    with pytest.raises(FileNotFoundError):
        cep.read_dataset(f"{version}/absent.nc")
    with pytest.raises(cep.VersionNotFoundError):
        cep.read_dataset("absent@v1/a.nc")


def test_index_may_leave_a_scalar_with_the_name_of_a_dimension(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    original = xr.Dataset({"y": ("x", [1.0, 2, 3]), "a": (("x", "y"), np.ones((3, 2)))})
    original.to_netcdf(tmp_path / "a.nc")
    actual = cep.read_dataset(f"{cluster.publish_path(tmp_path)}/a.nc", isel={"x": 1})
    assert actual.identical(xr.load_dataset(tmp_path / "a.nc").isel(x=1))


def test_indexer_affects_only_variables_with_its_dimension(cluster: LocalCluster) -> None:
    dataset = xr.Dataset({"t": ("xh", [1, 2]), "u": ("xq", [3, 4])}, {"xh": [1, 3], "xq": [0, 2]})
    url = cluster.publish_files({"a.nc": bytes(dataset.to_netcdf(engine="scipy"))})
    for basin in {"xh": slice(2, 3)}, {"xh": slice(2, 3), "xq": slice(2, 3)}:
        result = cep.read_dataset(f"{url}/a.nc", "u", sel=basin)
        xr.testing.assert_equal(result, dataset.sel(basin)[["u"]])
