"""Datasets in several files, and groups."""

from collections.abc import Mapping
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from sample_data import WRITERS, build_snapshot

import cep


def publish_datasets(
    cluster: LocalCluster, directory: Path, datasets: Mapping[str, xr.Dataset]
) -> str:
    directory.mkdir(exist_ok=True)
    for name, dataset in datasets.items():
        dataset.to_netcdf(directory / name)
    return f"cep://{cluster.publish_path(directory)}"


def build_step(value: float, **coordinates: object) -> xr.Dataset:
    return xr.Dataset({"v": (("time", "x"), [[value, value + 0.5]])}, coordinates)


def test_several_files_keep_no_hdf5_handle_open(cluster: LocalCluster, tmp_path: Path) -> None:
    steps = [build_step(day, time=[day]) for day in range(3)]
    steps[1].v.encoding["zlib"] = True
    url = publish_datasets(cluster, tmp_path, {f"{i}.nc": step for i, step in enumerate(steps)})
    handle_count = h5py.h5f.get_obj_count(types=h5py.h5f.OBJ_FILE)

    with cep.DatasetReader(f"{url}/*.nc", config=cluster.config) as reader:
        xr.testing.assert_equal(reader.read(), xr.concat(steps, "time"))
        assert h5py.h5f.get_obj_count(types=h5py.h5f.OBJ_FILE) <= handle_count


def test_errors_name_the_argument(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_datasets(cluster, tmp_path, {"a.nc": build_step(1, time=[5])}) + "/*.nc"
    with cep.DatasetReader(url, config=cluster.config) as reader:
        with pytest.raises(KeyError, match="variables names 'w'; the dataset has .*'v'"):
            reader.read("w")
        with pytest.raises(KeyError, match="'time' has no match for 6"):
            reader.read(sel={"time": 6})
        with pytest.raises(cep.InvalidRequestError, match="pass a slice or a list"):
            reader.read(sel={"time": (0, 9)})
    with pytest.raises(cep.VersionNotFoundError, match="version absent@v1"):
        cep.read_dataset("absent@v1/*.nc", config=cluster.config)


def test_each_file_is_decoded_by_its_own_attributes(cluster: LocalCluster, tmp_path: Path) -> None:
    steps = [build_step(day, time=[np.datetime64(f"2020-01-0{day}", "ns")]) for day in (1, 2, 3)]
    for step, scale in zip(steps, (0.5, 0.25, 0.125), strict=True):
        step.v.encoding = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
    url = publish_datasets(cluster, tmp_path, dict(zip("cab", steps, strict=True)))
    result = cep.read_dataset(f"{url}/*", sel={"time": slice("2020-01-02", None)})
    xr.testing.assert_identical(result, xr.concat(steps[1:], "time"))
    assert "scale_factor" not in result.v.encoding
    with pytest.raises(cep.InvalidRequestError, match="'time' has units='days since 2020-01-0"):
        cep.read_dataset(f"{url}/*", decode_times=False)


def test_variables_and_times_in_several_versions(cluster: LocalCluster, tmp_path: Path) -> None:
    original = build_snapshot(2, 30)[["thetao", "so", "gravity"]]
    urls = []
    for time in range(2):
        step = original.isel(time=[time])
        datasets = {"thetao.nc": step[["thetao", "gravity"]], "so.nc": step[["so", "gravity"]]}
        urls.append(publish_datasets(cluster, tmp_path / str(time), datasets) + "/*.nc")
    xr.testing.assert_identical(cep.read_dataset(urls), original)
    with pytest.raises(cep.InvalidRequestError, match="a download reads one version"):
        cep.download_dataset(urls, output=tmp_path / "output")


def test_files_without_a_coordinate_follow_in_order(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_datasets(cluster, tmp_path, {f"{i}.nc": build_step(i) for i in (1, 2, 10)})
    assert cep.read_dataset(f"{url}/*.nc", concat_dim="time").v[:, 0].values.tolist() == [1, 2, 10]
    members = cep.read_dataset([f"{url}/10.nc", f"{url}/1.nc"], concat_dim="member")
    assert members.v.dims == ("member", "time", "x")
    assert members.v[:, 0, 0].values.tolist() == [10, 1]
    with pytest.raises(cep.InvalidRequestError, match="2.nc differs .* pass concat_dim"):
        cep.read_dataset(f"{url}/*.nc")
    with pytest.raises(FileNotFoundError, match="no file matches"):
        cep.read_dataset(f"{url}/*.nc4")
    with pytest.raises(cep.InvalidRequestError, match="not a Zarr group"):
        cep.read_dataset(url)


def test_scalar_coordinate_becomes_the_new_dimension(cluster: LocalCluster, tmp_path: Path) -> None:
    original = build_snapshot(2, 30)[["so"]]
    url = publish_datasets(cluster, tmp_path, {f"{i}.nc": original.isel(time=i) for i in range(2)})
    result = cep.read_dataset(f"{url}/*", concat_dim="time", sel={"time": "2015-01-02"})
    xr.testing.assert_identical(result, original.isel(time=1))
    with pytest.raises(cep.InvalidRequestError, match="differs"):
        cep.read_dataset(f"{url}/*")


def test_subdomains_of_nemo(cluster: LocalCluster, tmp_path: Path) -> None:
    """The files have no coordinate along x and y, and their halos hold stale values."""
    values = np.arange(48.0).reshape(6, 8)
    datasets = {}
    for rank, (y, x) in enumerate([(0, 0), (0, 3), (3, 0), (3, 3)]):
        part = values[y : y + 3, x : x + 5].copy()
        part[:, 0 if x else -1] = -1
        attributes = {
            "DOMAIN_size_global": [8, 6],
            "DOMAIN_size_local": [5, 3],
            "DOMAIN_position_first": [x + 1, y + 1],
            "DOMAIN_halo_size_start": [int(x > 0), 0],
            "DOMAIN_halo_size_end": [int(x == 0), 0],
        }
        datasets[f"{rank:04}.nc"] = xr.Dataset(
            {"v": (("y", "x"), part)}, {"nav_lat": (("y", "x"), part + 1)}, attributes
        )
    url = publish_datasets(cluster, tmp_path, datasets)
    expected = xr.Dataset({"v": (("y", "x"), values)}, {"nav_lat": (("y", "x"), values + 1)})
    xr.testing.assert_identical(cep.read_dataset(f"{url}/*.nc"), expected)
    result = cep.read_dataset(f"{url}/*.nc", sel={"nav_lat": slice(20, 30)})
    xr.testing.assert_identical(result, expected.isel(y=[2, 3]))

    with cep.DatasetReader(f"{url}/000[012].nc") as reader:
        xr.testing.assert_identical(reader.read(isel={"y": 1}), expected.isel(y=1))
        with pytest.raises(cep.InvalidRequestError, match=r"no file has .* at index \[3, 4\]"):
            reader.read()


def test_interleaved_files_are_rejected(cluster: LocalCluster, tmp_path: Path) -> None:
    original = xr.Dataset({"v": ("x", np.arange(4))}, {"x": np.arange(4)})
    datasets = {str(first): original.isel(x=slice(first, None, 2)) for first in range(2)}
    url = publish_datasets(cluster, tmp_path, datasets)
    with pytest.raises(cep.InvalidRequestError, match="not a consecutive part"):
        cep.read_dataset(f"{url}/*")
    xr.testing.assert_identical(cep.read_dataset(f"{url}/*", concat_dim="x").sortby("x"), original)


@pytest.mark.parametrize("name", ["classic.nc", "contiguous.nc", "v3.zarr"])
def test_absent_group_is_reported(cluster: LocalCluster, tmp_path: Path, name: str) -> None:
    WRITERS[name](build_snapshot(2, 30), tmp_path / name)
    url = f"{cluster.publish_path(tmp_path)}/{name}"
    for group in ("absent", "so"):
        with pytest.raises(cep.InvalidRequestError, match=f"has no group '{group}'"):
            cep.read_dataset(url, group=group)
