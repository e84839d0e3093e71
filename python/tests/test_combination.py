"""Datasets in several files, and groups."""

import tarfile
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from unittest.mock import patch

import h5py
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from sample_data import WRITERS, build_snapshot, write_zarr

import cep
from cep import output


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


def build_month(month: int, names: str, is_labeled: bool) -> xr.Dataset:
    coordinates = {"month": ("time", [month])} if is_labeled else {}
    return xr.Dataset(dict.fromkeys(names, (("time", "x"), [[month, month]])), coordinates)


@pytest.mark.parametrize("is_labeled", [False, True])
@pytest.mark.parametrize("first_names", ["v", "uv"])
def test_later_files_may_add_a_variable(
    cluster: LocalCluster, tmp_path: Path, is_labeled: bool, first_names: str
) -> None:
    months = {
        f"{i}.nc": build_month(i, first_names if i < 2 else "vw", is_labeled) for i in range(4)
    }
    url = publish_datasets(cluster, tmp_path, months)
    with cep.DatasetReader(f"{url}/*", concat_dim="time") as reader:
        assert reader.read("v").v[:, 0].values.tolist() == [0, 1, 2, 3]
        assert reader.read("w", isel={"time": [2, 3]}).w[:, 0].values.tolist() == [2, 3]
        with pytest.raises(cep.InvalidRequestError, match="no file has variable 'w'"):
            reader.read("w", isel={"time": 0})


def test_variable_with_fewer_files_has_no_position(cluster: LocalCluster, tmp_path: Path) -> None:
    months = {
        f"{name}{i}": build_month(i, name, False) for name, i in zip("vvw", [0, 1, 1], strict=True)
    }
    url = publish_datasets(cluster, tmp_path, months)
    with cep.DatasetReader(f"{url}/*", concat_dim="time") as reader:
        assert reader.read("v").v[:, 0].values.tolist() == [0, 1]
        with pytest.raises(cep.InvalidRequestError, match="w1 is ambiguous"):
            reader.read("w", isel={"time": 0})


@pytest.mark.parametrize("second_times", [range(3), range(1, 5)])
def test_members_may_differ_in_their_times(
    cluster: LocalCluster, tmp_path: Path, second_times: range
) -> None:
    members = {
        f"{index}.nc": xr.Dataset({"v": ("time", [index] * len(times))}, {"time": times})
        for index, times in enumerate([range(4), second_times, range(4)])
    }
    url = publish_datasets(cluster, tmp_path, members)
    result = cep.read_dataset(f"{url}/*", concat_dim="member", sel={"time": 2})
    assert result.v.values.tolist() == [0, 1, 2]


def test_coordinate_comes_from_the_files_with_the_selected_data(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    """NEMO's T and U grids have one name for different longitudes. Each value is its longitude."""
    datasets = {}
    for name, shift in (("thetao", 0), ("uo", 0.5)):
        for day in range(2):
            longitudes = np.arange(4.0)[None] + shift + 10 * day
            datasets[f"{name}-{day}.nc"] = xr.Dataset(
                {name: (("time", "y", "x"), [longitudes])},
                {"time": [day], "nav_lon": (("y", "x"), longitudes)},
            )
    with cep.DatasetReader(publish_datasets(cluster, tmp_path, datasets) + "/*") as reader:
        for name, expected in (("thetao", [11, 12]), ("uo", [11.5])):
            result = reader.read(name, sel={"nav_lon": slice(11, 12), "time": 1})
            assert result.nav_lon.values.tolist() == result[name].values.tolist() == [expected]
        for options in (
            {"sel": {"time": 0}},
            {"variables": "uo"},
            {"variables": "uo", "sel": {"nav_lon": slice(11, 12)}},
        ):
            with pytest.raises(cep.InvalidRequestError, match="'nav_lon' of .* differs"):
                reader.read(**options)


def test_error_does_not_advise_a_given_concat_dim(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_datasets(
        cluster, tmp_path, {f"{i}": build_step(i).assign(step=i) for i in (0, 1)}
    )
    with pytest.raises(cep.InvalidRequestError, match="'step' .* coordinates; select fewer"):
        cep.read_dataset(f"{url}/*", concat_dim="time")


@pytest.mark.parametrize("commit", ["e2b03d5", "d4e35c2"])
def test_download_of_a_release_opens(tmp_path: Path, commit: str) -> None:
    """`fixtures/generate_download.py` describes the archives, which have the formats 1 and 2."""
    path = Path(__file__).with_name("fixtures") / f"download-{commit}.tar.gz"
    with tarfile.open(path) as archive:
        archive.extractall(tmp_path, filter="data")
    with cep.open_output(tmp_path / "output") as dataset:
        assert dataset.nav_lat.values.tolist() == [[3998, 3999]]
        assert dataset.thetao.values.tolist() == [[[0, 0]], [[1, 1]]]
        assert dataset.so.values.tolist() == [[[30, 30]], [[31, 31]]]
    description = tmp_path / "output.dataset.json"
    description.write_text(description.read_text().replace('["thetao", "so"]', '{"x": 0}'))
    with pytest.raises(cep.InvalidRequestError, match="expected a list"):
        cep.open_output(tmp_path / "output")


def test_file_without_a_coordinate_hides_no_conflict(cluster: LocalCluster, tmp_path: Path) -> None:
    datasets = {
        "a.nc": xr.Dataset({"a": ("lat", [-30, 30])}, {"lat": [-30, 30]}),
        "b.nc": xr.Dataset({"b": ("lat", [30, -30])}, {"lat": [30, -30]}),
        "c.nc": xr.Dataset({"c": ("lat", [0, 1])}),
    }
    with pytest.raises(cep.InvalidRequestError, match="'lat' of .*b.nc differs"):
        cep.read_dataset(publish_datasets(cluster, tmp_path, datasets) + "/*", "b")


def test_later_block_may_need_a_finer_time_unit(cluster: LocalCluster, tmp_path: Path) -> None:
    times = ("x", [0, 1.5, 3], {"units": "seconds since 2020-01-01"})
    datasets = {f"{i}": xr.Dataset({"t": times}, {"x": range(i, i + 3)}) for i in (0, 3)}
    url, coder = (
        publish_datasets(cluster, tmp_path, datasets),
        xr.coders.CFDatetimeCoder(time_unit="s"),
    )
    with pytest.warns(xr.SerializationWarning):
        result = cep.read_dataset(f"{url}/*", decode_times=coder)
    assert result.t.dt.microsecond.values.tolist() == [0, 500_000, 0] * 2


def test_coordinate_with_a_second_dimension(cluster: LocalCluster, tmp_path: Path) -> None:
    values = ("siglay", "node"), np.arange(6.0).reshape(2, 3)
    original = xr.Dataset({"temp": values}, {"siglay": values})
    url = publish_datasets(cluster, tmp_path, {"a.nc": original})
    result = cep.read_dataset(f"{url}/a.nc", isel={"node": 1})
    assert result.temp.values.tolist() == result.siglay.values.tolist() == [1, 4]


def test_lagged_members_keep_their_order(cluster: LocalCluster, tmp_path: Path) -> None:
    members = {
        f"{i}": xr.Dataset({"v": ("day", [i] * 4)}, {"day": range(2 * i, 2 * i + 4)})
        for i in range(4)
    }
    url = publish_datasets(cluster, tmp_path, members)
    result = cep.read_dataset(f"{url}/*", concat_dim="member", sel={"day": 6, "member": [2, 3]})
    assert result.v.values.tolist() == [2, 3]


def test_scalar_coordinate_separates_equal_values(cluster: LocalCluster, tmp_path: Path) -> None:
    months = {f"{i}": build_month(0, "vw"[: i + 1], False).assign_coords(date=i) for i in (0, 1)}
    url = publish_datasets(cluster, tmp_path, months)
    assert cep.read_dataset(f"{url}/*", "w", concat_dim="date", isel={"date": 1}).date == 1
    with pytest.raises(cep.InvalidRequestError, match="differ only in the scalar 'date'"):
        cep.read_dataset(f"{url}/*", "w", concat_dim="month", isel={"month": 1})


def test_constant_variable_does_not_reorder_files(cluster: LocalCluster, tmp_path: Path) -> None:
    months = {
        f"{index}": build_month(index, names, False).merge(build_month(0, "m", False))
        for index, names in enumerate(["v", "vw", "w", "w"])
    }
    url = publish_datasets(cluster, tmp_path, months)
    options = {"concat_dim": "time", "isel": {"time": 2}}
    assert cep.read_dataset(f"{url}/*", "w", drop_variables="m", **options).w[0] == 2
    with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
        cep.read_dataset(f"{url}/*", "w", **options)


def test_coordinate_of_another_step_is_not_borrowed(cluster: LocalCluster, tmp_path: Path) -> None:
    steps = {"0": build_step(0, valid_time=("x", [1, 2])), "1": build_step(1)}
    url = publish_datasets(cluster, tmp_path, steps)
    with pytest.raises(cep.InvalidRequestError, match="1 lacks coordinate 'valid_time'"):
        cep.read_dataset(f"{url}/*", concat_dim="time", isel={"time": 1})


def test_members_can_be_written_as_netcdf3(cluster: LocalCluster, tmp_path: Path) -> None:
    build_step(0).to_netcdf(tmp_path / "a.nc", engine="scipy", unlimited_dims=["time"])
    result = cep.read_dataset([f"{cluster.publish_path(tmp_path)}/a.nc"] * 2, concat_dim="member")
    result.to_netcdf(tmp_path / "copy.nc", engine="scipy")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "copy.nc"), result)


def test_download_of_format_1_is_accepted_by_its_call(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    grid = "x", np.arange(20_000.0)
    url = publish_datasets(
        cluster,
        tmp_path / "source",
        dict.fromkeys("ab", xr.Dataset({"v": grid}, {"nav_lat": grid})),
    )
    download = partial(
        cep.download_dataset, f"{url}/*", concat_dim="time", output=tmp_path / "output"
    )
    with patch.object(output, "_plan_download", partial(output._plan_download, stored_format=1)):
        earlier = download()
    next(tmp_path.glob("output.cep/dataset-*.json")).unlink()
    assert download() == (earlier.requested_bytes, 0, earlier.requested_bytes)
    (tmp_path / "output.dataset.json").unlink()
    assert download() == (earlier.requested_bytes, 0, earlier.requested_bytes)
    assert cep.open_output(tmp_path / "output").nav_lat.values[-1] == 19_999
    assert download(overwrite=True).requested_bytes > earlier.requested_bytes


@pytest.mark.parametrize(
    ("first", "second", "are_equal"),
    [
        ("m/s", "m s-1", True),
        ("kg m**-2 s**-1", "kg/m^2/s", True),
        ("degree_east", "degrees_E", True),
        ("m/s", "km/h", False),
        ("ms-1", "m s-1", False),
        ("kg/m s", "kg m-1 s", False),
        ("1e-3", "1e3", False),
    ],
)
def test_different_units_refuse_only_their_variable(
    cluster: LocalCluster, tmp_path: Path, first: str, second: str, are_equal: bool
) -> None:
    steps = {
        str(day): build_step(day, time=[day], z=("z", [5], {"units": units})).assign(
            wind=("time", [day], {"units": units}), profile=("z", [1])
        )
        for day, units in enumerate([first, second])
    }
    with cep.DatasetReader(f"{publish_datasets(cluster, tmp_path, steps)}/*") as reader:
        assert reader.read("v").v[:, 0].values.tolist() == [0, 1]
        for name in ("wind", "profile"):
            if are_equal:
                assert reader.read(name)[name][-1] == 1
            else:
                with pytest.raises(cep.InvalidRequestError, match="has units=.* drop_variables"):
                    reader.read(name)


@pytest.mark.parametrize("second", [("time", ["text"]), (("time", "x"), [[1, 2]])])
def test_incompatible_variable_refuses_no_other(
    cluster: LocalCluster, tmp_path: Path, second: tuple
) -> None:
    steps = {
        str(day): build_step(day, time=[day]).assign(flag=flag)
        for day, flag in enumerate([("time", [1]), second])
    }
    with cep.DatasetReader(f"{publish_datasets(cluster, tmp_path, steps)}/*") as reader:
        assert reader.read("v").v[:, 0].values.tolist() == [0, 1]
        with pytest.raises(cep.InvalidRequestError, match="variable 'flag'"):
            reader.read()


@pytest.mark.parametrize("name", ["classic.nc", "contiguous.nc", "v3.zarr"])
def test_unnamed_variable(cluster: LocalCluster, tmp_path: Path, name: str) -> None:
    original = xr.Dataset({"__values__": ("x", [1.0, 2.0]), "v": 3.0})
    (write_zarr if name.endswith("zarr") else WRITERS[name])(original, tmp_path / name)
    url, expected = f"{cluster.publish_path(tmp_path)}/{name}", original.rename(__values__=None)
    xr.testing.assert_identical(cep.read_dataset(url), expected)
    cep.download_dataset(url, [None, "v"], output=tmp_path / "output")
    xr.testing.assert_identical(cep.open_output(tmp_path / "output"), expected)


def test_default_fill_value_of_zarr_2_is_a_coordinate(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    options = {"zarr_format": 2, "encoding": {"x": {"_FillValue": 0}}}
    write_zarr(xr.Dataset(coords={"x": [0, 1, 2]}), tmp_path / "a", **options)
    url = f"{cluster.publish_path(tmp_path)}/a"
    result = cep.read_dataset(url, sel={"x": slice(0, 1)}, mask_and_scale=False)
    assert result.x.values.tolist() == [0, 1]
