"""Files that open as copies of an earlier one, compared with xarray on each local file."""

import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from random_datasets import WRITERS, build_dataset, choose_decode_options
from test_differential import SEEDS, assert_same

import cep
from cep import _native
from cep._files import DatasetOptions, FileSet
from cep._formats import netcdf4
from cep._formats.opener import BatchOpener
from cep._storage import ClusterStorage

FORMATS = ["NETCDF4", "h5netcdf", "NETCDF4_CLASSIC", "NETCDF4", "NETCDF3_64BIT_DATA"]

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def library_opens(monkeypatch: pytest.MonkeyPatch) -> Mock:
    """Counts the files whose metadata h5netcdf reads."""
    monkeypatch.setattr(netcdf4, "_read_group", spy := Mock(wraps=netcdf4._read_group))
    return spy


def vary_dataset(generator: random.Random, dataset: xr.Dataset, step: int) -> xr.Dataset:
    """Returns the encoded `dataset` of another step, whose values and some attributes differ."""
    dataset = dataset.copy(deep=True)
    dataset.attrs["title"] = "°" * generator.choice([1, 9, 3000]) + str(step)
    dataset.attrs["count"] = generator.choice([step, 0.5, np.int16([1, step]), "text", ""])
    year = generator.choice([2020, 2020, 2000 + step])
    for name, variable in dict(dataset.variables).items():
        attributes, values = dict(variable.attrs), variable.values
        if name in ("time", "center", "time_bounds"):
            values = values + 400 * step
        elif name == "field" or name == "lat" and generator.random() < 0.3:
            values = values + step
        choices = {
            "long_name": [f"step {step}"],
            "scale_factor": [0.25, np.float32(2)],
            "missing_value": [values.dtype.type(step)] if values.dtype.kind in "iuf" else [],
            "units": ["seconds", "K"] if name[0] == "v" else [f"days since {year}-01-01"],
        }
        for key in attributes.keys() & choices.keys():
            if generator.random() < 0.5:
                attributes[key] = generator.choice(choices[key])
        dataset[name] = xr.Variable(variable.dims, values, attributes)
    return dataset


def describe_value(value: object) -> object:
    return type(value), str(np.asarray(value).dtype), str(value)


@pytest.mark.parametrize("seed", SEEDS[::6])
def test_differential_schemas(cluster: LocalCluster, tmp_path: Path, seed: int) -> None:
    generator, file_format = random.Random(seed), FORMATS[seed % len(FORMATS)]
    group = generator.choice([None, "a/b"]) if file_format in ("NETCDF4", "h5netcdf") else None
    dataset, options = build_dataset(generator, file_format), choose_decode_options(generator)
    for step in range(4):
        step_dataset = vary_dataset(generator, dataset, step)
        WRITERS[file_format](random.Random(seed), step_dataset, tmp_path / str(step), group)
    urls = [f"{version}/{i}" for version in [cluster.publish_path(tmp_path)] for i in range(4)]
    files = FileSet(
        ClusterStorage(cluster.client), DatasetOptions(urls, group, None, None, options)
    )
    for step, schema in enumerate(files.read_schemas(checks_times=True)):
        expected = xr.load_dataset(tmp_path / str(step), group=group, engine="netcdf4", **options)
        file = files.get_file(step)
        variables = {name: file.get_variable(name) for name in schema.variables}
        result = xr.Dataset(variables, attrs=schema.attrs).set_coords(list(schema.coords))
        assert_same(result.compute(), expected)
        with cep.DatasetReader(urls[step], group=group, **options) as reader:
            assert {k: describe_value(v) for k, v in schema.attrs.items()} == {
                k: describe_value(v) for k, v in reader.attrs.items()
            }
            for name, single in reader.variables.items():
                item = schema.variables[name]
                assert item[:3] == single[:3], name
                for left, right in (item.attrs, single.attrs), (item.encoding, single.encoding):
                    for key in (left.keys() | right.keys()) - {"source"}:
                        assert describe_value(left[key]) == describe_value(right[key]), (name, key)


def write_day(path: Path, day: int, engine: str, attribute_count: int = 0) -> None:
    values = np.random.default_rng(day).integers(0, 2 + day, (2, 3000)).astype("f4")
    times = (
        np.datetime64("2020-01-01", "ns") + np.array([0, 12], "m8[h]") + np.timedelta64(day, "D")
    )
    variables = {f"v{i}": (("time", "x"), values + i, {"comment": f"{day}"}) for i in range(10)}
    attributes = {f"a{i}": "text" * i + str(day) for i in range(attribute_count)}
    dataset = xr.Dataset(variables, {"time": times, "x": np.arange(3000)}, attributes)
    encoding = {name: {"zlib": True} for name in dataset.variables}
    dataset.to_netcdf(path, engine=engine, unlimited_dims=["time"], encoding=encoding)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_libraries_open_one_file_of_a_series(
    cluster: LocalCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    library_opens: Mock,
    engine: str,
) -> None:
    """The attributes need indirect heap blocks, and a B-tree with two levels."""
    for day in range(7):
        write_day(tmp_path / f"{day}.nc", day, engine, attribute_count=70)
    monkeypatch.setattr(BatchOpener, "batch_size", 3)
    with cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/*.nc") as reader:
        files = [xr.load_dataset(tmp_path / f"{day}.nc") for day in range(7)]
        xr.testing.assert_identical(reader.read(), xr.concat(files, "time"))
    assert library_opens.call_count == 1


def add_soft_link(file: h5py.File) -> None:
    file.create_group("g", track_order=True)["link"] = h5py.SoftLink("/v0")


def add_old_group(file: h5py.File) -> None:
    file.create_group("g", track_order=False)


def add_compound_attribute(file: h5py.File) -> None:
    file.create_group("g", track_order=True).attrs["pair"] = np.zeros((), "i4,f8")


@pytest.mark.parametrize("modify", [add_soft_link, add_old_group, add_compound_attribute])
def test_unknown_structure_is_left_to_the_libraries(
    cluster: LocalCluster, tmp_path: Path, library_opens: Mock, modify: Callable[[h5py.File], None]
) -> None:
    files = []
    for day in range(2):
        write_day(path := tmp_path / f"{day}.nc", day, "h5netcdf")
        files.append(xr.load_dataset(path))
        with h5py.File(path, "r+") as file:
            modify(file)
    result = cep.read_dataset(f"{cluster.publish_path(tmp_path)}/*.nc")
    xr.testing.assert_identical(result, xr.concat(files, "time"))
    assert library_opens.call_count == 2


def test_files_that_differ_only_in_the_dimensions_of_a_variable(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    for name, dimensions in {"a": ("x", "y"), "b": ("y", "x")}.items():
        with netCDF4.Dataset(tmp_path / name, "w") as file:
            for dimension in "xy":
                file.createDimension(dimension, 2)
            file.createVariable("v", "i4", dimensions)[:] = [[1, 2], [3, 4]]
    with pytest.raises(cep.InvalidRequestError, match="has the dimensions"):
        cep.read_dataset(f"{cluster.publish_path(tmp_path)}/*", concat_dim="member")


@pytest.mark.parametrize("length", [0, 5, 100, 3000, -100])
def test_truncated_file_is_refused(cluster: LocalCluster, tmp_path: Path, length: int) -> None:
    for day in range(2):
        write_day(path := tmp_path / f"{day}.nc", day, "netcdf4")
    path.write_bytes(path.read_bytes()[:length])
    with pytest.raises(cep.InvalidRequestError, match=r"1\.nc is not a NetCDF file"):
        cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/*.nc")


def test_failed_prefetch_reads_each_file(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, library_opens: Mock
) -> None:
    for day in range(3):
        write_day(tmp_path / f"{day}.nc", day, "netcdf4")
    url = f"{cluster.publish_path(tmp_path)}/*.nc"
    expected = cep.read_dataset(url)
    monkeypatch.setattr(ClusterStorage, "try_read_many", lambda _, reads: [None] * len(reads))
    xr.testing.assert_identical(cep.read_dataset(url), expected)
    assert library_opens.call_count == 2


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_scan_of_damaged_metadata_ends_without_a_panic(tmp_path: Path, engine: str) -> None:
    write_day(tmp_path / "a.nc", 0, engine, attribute_count=70)
    content, generator, ranges = bytearray((tmp_path / "a.nc").read_bytes()), random.Random(1), []

    def scan_structure() -> bytes:
        def read_range(offset: int, length: int) -> bytes:
            ranges.append(range(offset, offset + length))
            return bytes(content[offset : offset + length])

        return _native.scan_hdf5(read_range, len(content), 1, []).get_structure()

    structures, metadata = {scan_structure()}, list(filter(None, ranges))
    for _ in range(1000):
        offset = generator.choice(generator.choice(metadata)[:160])
        original = content[offset : offset + 2]
        content[offset : offset + 2] = generator.choice(
            [b"\0\0", b"\xff\xff", generator.randbytes(2)]
        )
        with suppress(ValueError):
            structures.add(scan_structure())
        content[offset : offset + 2] = original
    assert len(structures) > 10
