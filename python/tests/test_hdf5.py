"""Features of HDF5 and NetCDF-4 for which the stored bytes are not simply the values."""

from collections.abc import Callable
from pathlib import Path

import h5netcdf
import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from sample_data import WRITERS, build_snapshot

import cep
from cep._formats import netcdf4


def publish_file(cluster: LocalCluster, path: Path) -> str:
    return f"cep://{cluster.publish_path(path)}/{path.name}"


@pytest.mark.parametrize("fill_value", [None, False, -1])
def test_variable_with_fewer_records_than_its_dimension(
    cluster: LocalCluster, tmp_path: Path, fill_value: float | None
) -> None:
    path = tmp_path / "short.nc"
    with netCDF4.Dataset(path, "w") as file:
        for name, length in {"time": 3, "depth": 2, "lat": 3, "lon": 8}.items():
            file.createDimension(name, None if name == "time" else length)
            file.createVariable(name, "f8", [name])[:] = np.arange(length)
        variable = file.createVariable("v", "f4", list(file.dimensions), fill_value=fill_value)
        variable[:2] = np.arange(96).reshape(2, 2, 3, 8)
    result = cep.read_dataset(
        publish_file(cluster, path), isel={"depth": 0}, sel={"lon": slice(2, 4)}
    )
    assert result.v[0, 0].values.tolist() == [2, 3, 4]
    expected = np.nan if fill_value else np.float32(netCDF4.default_fillvals["f4"])
    np.testing.assert_array_equal(result.v[2], np.full((3, 3), expected))


def create_virtual_dataset(file: h5py.File, other_path: Path) -> None:
    layout = h5py.VirtualLayout((4,), "f8")
    layout[:] = h5py.VirtualSource(other_path, "plain", (4,))
    file.create_virtual_dataset("foreign", layout)


def create_unlimited_virtual_dataset(file: h5py.File, other_path: Path) -> None:
    layout = h5py.VirtualLayout((4,), "f8", maxshape=(None,))
    source = h5py.VirtualSource(other_path, "plain", (4,), maxshape=(None,))
    layout[: h5py.h5s.UNLIMITED] = source[: h5py.h5s.UNLIMITED]
    file.create_virtual_dataset("foreign", layout)


def create_external_storage(file: h5py.File, other_path: Path) -> None:
    file.create_dataset("foreign", (4,), "f8", external=[(other_path, 0, 32)])


def create_external_link(file: h5py.File, other_path: Path) -> None:
    file["foreign"] = h5py.ExternalLink(other_path, "plain")


def create_indirect_external_link(file: h5py.File, other_path: Path) -> None:
    file["group/link"] = h5py.ExternalLink(other_path, "plain")
    file["foreign"] = h5py.SoftLink("/group/link")


@pytest.mark.parametrize(
    ("create_variable", "message", "has_readable_variables"),
    [
        (create_virtual_dataset, "virtual dataset", True),
        (create_unlimited_virtual_dataset, "virtual dataset", False),
        (create_external_storage, "external storage", True),
        (create_external_link, "external link", False),
        (create_indirect_external_link, "external link", False),
    ],
)
def test_values_in_other_files_are_rejected(
    cluster: LocalCluster,
    tmp_path: Path,
    create_variable: Callable[[h5py.File, Path], None],
    message: str,
    has_readable_variables: bool,
) -> None:
    with h5py.File(tmp_path / "other.h5", "w") as file:
        file["plain"] = np.ones(4)
    with h5py.File(tmp_path / "a.nc", "w") as file:
        file["plain"] = np.arange(4.0)
        create_variable(file, tmp_path / "other.h5")
    url = publish_file(cluster, tmp_path / "a.nc")
    with pytest.raises(ValueError, match=message):
        cep.read_dataset(url, "foreign")
    if has_readable_variables:
        assert cep.read_dataset(url, "plain").plain.values.tolist() == [0, 1, 2, 3]


def test_unknown_filter_is_named(cluster: LocalCluster, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.nc", "w") as file:
        file.create_dataset("v", (4,), "f8", compression=511, allow_unknown_filter=True)
    with pytest.raises(cep.InvalidRequestError, match="filter 511"):
        cep.read_dataset(publish_file(cluster, tmp_path / "a.nc"))


def test_unusual_layouts_and_types(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "a.nc"
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("x", 5)
        kind = file.createEnumType("u1", "kind", {"land": 0, "sea": 1, "none": 255})
        file.createVariable("enumeration", kind, ["x"])[:] = np.array([0, 1, 1, 0, 1], "u1")
        pair = file.createCompoundType(np.dtype([("a", "i4"), ("b", "f8")]), "pair")
        file.createVariable("compound", pair, ["x"])[:] = np.array(
            [(i, 2) for i in range(5)], pair.dtype
        )
        file.createVariable("unwritten_text", str, ["x"])
        file.createVariable("scalar_text", str, [])[...] = "é"
    with h5py.File(path, "a") as file:
        properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        properties.set_layout(h5py.h5d.COMPACT)
        compact = file.create_dataset("compact", data=np.arange(5), dcpl=properties)
        compact.dims[0].attach_scale(file["x"])
    result = cep.read_dataset(publish_file(cluster, path), isel={"x": [4, 0, 1]})
    xr.testing.assert_equal(result, xr.load_dataset(path).isel(x=[4, 0, 1]))


def test_h5py_without_chunk_iteration(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(netcdf4, "_has_chunk_iteration", lambda: False)
    path = tmp_path / "zlib.nc"
    WRITERS[path.name](build_snapshot(3, 4), path)
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("sparse", "f8", ["lon"], fill_value=-1, chunksizes=[10])[25] = 7
    result = cep.read_dataset(publish_file(cluster, path), isel={"lon": slice(15, 70)})
    xr.testing.assert_equal(result, xr.load_dataset(path).isel(lon=slice(15, 70)))


@pytest.mark.parametrize("unlimited_dimension", ["y", "x"])
def test_unlimited_dimension_in_the_latest_hdf5_format(
    cluster: LocalCluster, tmp_path: Path, unlimited_dimension: str
) -> None:
    path, expected = tmp_path / "latest.nc", np.arange(36.0).reshape(6, 6)
    with h5netcdf.File(path, "w", libver="latest") as file:
        file.dimensions = {"y": 6, "x": 6, unlimited_dimension: None}
        file.resize_dimension(unlimited_dimension, 6)
        file.create_variable("values", ("y", "x"), "f8", chunks=(2, 3))[...] = expected
    result = cep.read_dataset(f"{cluster.publish_path(path)}/{path.name}")
    np.testing.assert_array_equal(result["values"], expected)


def test_result_larger_than_memory_is_rejected(cluster: LocalCluster, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.createDimension("y", 10**8)
        file.createDimension("x", 10**8)
        file.createVariable("v", "f8", ["y", "x"], chunksizes=[100, 100], fill_value=-1)[5, 7] = 3
    with cep.DatasetReader(publish_file(cluster, tmp_path / "a.nc")) as reader:
        np.testing.assert_array_equal(reader.read(isel={"y": 5, "x": [7, -1]}).v, [3, np.nan])
        with pytest.raises(cep.InvalidRequestError, match="exceeds this machine's memory"):
            reader.read()


def test_short_character_coordinate_drops_no_record(cluster: LocalCluster, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.createDimension("station", None)
        file.createDimension("length", 1)
        file.createVariable("station", "S1", ("station", "length"))[:] = np.array([["a"]], "S1")
        file.createVariable("thetao", "f4", "station")[:] = [1, 2, 3]
    result = cep.read_dataset(f"{cluster.publish_path(tmp_path)}/a.nc")
    xr.testing.assert_identical(result, xr.load_dataset(tmp_path / "a.nc", engine="netcdf4"))
