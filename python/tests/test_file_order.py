"""Files whose position in their dataset is ambiguous."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster

import cep
from cep import _download_plan, _storage, output


def publish_datasets(cluster: LocalCluster, datasets: list[xr.Dataset]) -> str:
    contents = {str(i): bytes(item.to_netcdf(engine="scipy")) for i, item in enumerate(datasets)}
    return f"{cluster.publish_files(contents)}/*"


def build_step(values: Mapping[str, int], x: range = range(2)) -> xr.Dataset:
    variables = {name: (("time", "x"), [[value] * len(x)]) for name, value in values.items()}
    return xr.Dataset(variables, {"x": x})


def test_equal_values_do_not_merge_steps(cluster: LocalCluster) -> None:
    steps = [{"ice": 1}, {"ice": 0}, {"ice": 0, "so": 3}, {"ice": 4, "so": 4}]
    url = publish_datasets(cluster, list(map(build_step, steps)))
    for share_index in (None, True):
        with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
            cep.read_dataset(url, "ice", concat_dim="time", share_index=share_index)


def test_series_may_repeat_a_variable_of_another(cluster: LocalCluster) -> None:
    steps = [{"ps": 1}, {"ps": 2}, {"ps": 1, "ta": 3}, {"ps": 2, "ta": 4}]
    url = publish_datasets(cluster, list(map(build_step, steps)))
    expected = xr.concat(map(build_step, steps[2:]), "time")
    xr.testing.assert_equal(cep.read_dataset(url, concat_dim="time", share_index=True), expected)


def test_subdomain_without_its_first_file_shifts_no_other(cluster: LocalCluster) -> None:
    files = [build_step({"v": step}, range(x, x + 3)) for x in (0, 2, 4) for step in range(3)]
    url = publish_datasets(cluster, files[1:])
    with pytest.raises(cep.InvalidRequestError, match="exactly one file for each index"):
        cep.read_dataset(url, concat_dim="time", share_index=True, isel={"time": 2, "x": 6})


@pytest.mark.parametrize("is_per_subdomain", [False, True])
def test_unselected_label_separates_steps(
    cluster: LocalCluster, tmp_path: Path, is_per_subdomain: bool
) -> None:
    files = []
    for index, months in enumerate([[1, 2, 4], [1, 3, 4]]):
        name, x = ("T", range(index, index + 1)) if is_per_subdomain else ("TS"[index], range(2))
        for month in months:
            label = np.datetime64(f"2020-0{month}", "ns") if is_per_subdomain else str(month)
            files.append(build_step({name: month}, x).assign(Times=("time", [label])))
    url, names = publish_datasets(cluster, files), sorted({"T", name})
    with cep.DatasetReader(url, concat_dim="time") as reader:
        assert (reader.read(names, isel={"time": 2}).to_dataarray() == 4).all()
        for read in (
            partial(reader.read, names),
            partial(reader.iter_blocks, names, "time", 1),
            partial(cep.download_dataset, url, names, concat_dim="time", output=tmp_path / "a"),
        ):
            with pytest.raises(cep.InvalidRequestError, match="'Times' of .* differs"):
                read()


@pytest.mark.parametrize("length", [3, 4, 6])
def test_file_without_a_subdomain_needs_the_global_size(cluster: LocalCluster, length: int) -> None:
    attributes = {"DOMAIN_size_local": [2, 1], "DOMAIN_size_global": [4, 1]}
    ranks = [
        xr.Dataset({"v": ("x", [x, x + 1])}, attrs=attributes | {"DOMAIN_position_first": [x, 1]})
        for x in (1, 3)
    ]
    url = publish_datasets(cluster, [*ranks, xr.Dataset({"mask": ("x", range(length))})])
    assert cep.read_dataset(url, "v").v.values.tolist() == [1, 2, 3, 4]
    if length == 4:
        assert cep.read_dataset(url, isel={"x": 1}).mask == 1
    else:
        with pytest.raises(cep.InvalidRequestError, match="expected the global size 4"):
            cep.read_dataset(url, isel={"x": 1})


@pytest.mark.parametrize("stored_format", [1, 2])
def test_rerun_accepts_what_an_earlier_release_has_downloaded(
    cluster: LocalCluster, tmp_path: Path, stored_format: int
) -> None:
    if stored_format == 1:
        files = [build_step({"v": 1}).assign_coords(area=("x", [5, 6])), build_step({"v": 1})]
    else:
        files = [build_step({"v": 1}), build_step({"v": 1, "w": 2})]
    url, path = publish_datasets(cluster, files), tmp_path / "output"
    download = partial(cep.download_dataset, url, concat_dim="time", output=path)
    plan_download = partial(output._plan_download, stored_format=stored_format)
    with (
        patch.object(output, "_plan_download", plan_download),
        patch.object(_download_plan, "_PLANNER_VERSION", 1),
    ):
        download()
    expected = cep.open_output(path).load()
    if stored_format == 1:
        next(tmp_path.glob("output.cep/dataset-*.json")).unlink()
    assert download().received_bytes == 0
    xr.testing.assert_identical(cep.open_output(path), expected)
    for options in ({"isel": {"x": 0}}, {"overwrite": True}, {"output": tmp_path / "other"}):
        with pytest.raises(cep.InvalidRequestError, match="lacks coordinate|is ambiguous"):
            download(**options)
    # What is incomplete or deleted has to pass the checks.
    for removed_path in (tmp_path / "output.dataset.json", path):
        removed_path.unlink()
        with pytest.raises(cep.InvalidRequestError, match="lacks coordinate|is ambiguous"):
            download()


def test_complete_regions_may_overlap_widely(cluster: LocalCluster) -> None:
    files = [build_step({"v": step}, range(x, x + 6)) for step in range(2) for x in (0, 2)]
    result = cep.read_dataset(publish_datasets(cluster, files), concat_dim="time", share_index=True)
    assert result.v.values.tolist() == [[0] * 8, [1] * 8]


def test_drop_variables_may_be_an_iterator(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_datasets(cluster, [build_step({"v": 1, "w": 2})] * 2)
    assert list(cep.read_dataset(url, drop_variables=iter("w"))) == ["v"]
    cep.download_dataset(url, drop_variables=(name for name in "w"), output=tmp_path / "output")
    assert list(cep.open_output(tmp_path / "output")) == ["v"]


def test_rerun_uses_the_stored_plan_of_an_earlier_release(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    url = publish_datasets(cluster, [xr.Dataset({"v": ("x", np.arange(9000.0))})])
    download = partial(cep.download_dataset, url, isel={"x": -1}, output=tmp_path / "output")
    # Smaller blocks stand for read-ahead whose holder was down.
    with (
        patch.object(_storage, "_METADATA_BLOCK_BYTES", 1024),
        patch.object(_download_plan, "_PLANNER_VERSION", 1),
    ):
        byte_count = download().requested_bytes
    assert download(output=tmp_path / "other").requested_bytes > byte_count
    assert download() == (byte_count, 0, byte_count)
    (tmp_path / "output.dataset.json").unlink()
    assert download() == (byte_count, 0, byte_count)
    assert cep.open_output(tmp_path / "output").v == 8999


def test_set_of_urls_is_sorted(cluster: LocalCluster) -> None:
    url = publish_datasets(cluster, [build_step({"v": step}) for step in range(12)])
    urls = {url.replace("*", str(step)) for step in range(12)}
    assert cep.read_dataset(urls, concat_dim="time").v[:, 0].values.tolist() == list(range(12))


def test_files_of_different_signedness_share_no_encoding(cluster: LocalCluster) -> None:
    variables = [("time", np.int8([-1]), attributes) for attributes in ({}, {"_Unsigned": "true"})]
    url = publish_datasets(cluster, [xr.Dataset({"v": variable}) for variable in variables])
    result = cep.read_dataset(url, concat_dim="time").v
    assert (result.values.tolist(), result.encoding) == ([-1, 255], {})


def test_download_replaces_no_file_of_the_user(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_datasets(cluster, [build_step({"v": 1})])
    download = partial(cep.download_dataset, url, output=tmp_path / "output", overwrite=True)
    description, notes = tmp_path / "output.dataset.json", tmp_path / "output.cep/dataset-a.json"
    description.write_text('{"title": "notes"}')
    with pytest.raises(cep.InvalidRequestError, match="was not written by cep"):
        download()
    assert description.read_text() == '{"title": "notes"}'
    for damaged_content in (b"", bytes(100), b'{"cep_dataset": 3, "dig'):
        description.write_bytes(damaged_content)
        download()
        notes.write_text("notes")
    download()
    assert notes.exists()
