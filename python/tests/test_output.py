"""`cep.download_dataset` and `cep.open_output`. The differential test covers their values."""

import json
import os
import pickle
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command
from sample_data import WRITERS, build_snapshot

import cep
from cep import _packed

BASIN = {"lat": slice(-30, 30), "lon": slice(340, 20)}


def publish_snapshot(cluster: LocalCluster, directory: Path, name: str = "zlib.nc") -> str:
    (directory / "source").mkdir()
    WRITERS[name](build_snapshot(10, 1), directory / "source" / name)
    return f"cep://{cluster.publish_path(directory / 'source')}/{name}"


@pytest.mark.parametrize("name", ["records.nc", "zlib.nc", "sharded.zarr"])
def test_output_opens_without_a_cluster(cluster: LocalCluster, tmp_path: Path, name: str) -> None:
    url = publish_snapshot(cluster, tmp_path, name)
    summary = cep.download_dataset(url, "so", sel=BASIN, output=tmp_path / "basin")
    assert summary.received_bytes == summary.requested_bytes == (tmp_path / "basin").stat().st_size
    assert summary.requested_bytes < 0.2 * build_snapshot(10, 1).so.nbytes
    run_command("verify", tmp_path / "basin")

    (tmp_path / "moved").mkdir()
    for suffix in ("", ".index.json", ".dataset.json"):
        (tmp_path / f"basin{suffix}").rename(tmp_path / "moved" / f"copy{suffix}")
    script = "import cep, pickle, sys; sys.stdout.buffer.write(pickle.dumps(cep.open_output('copy').load()))"  # noqa: E501
    environment = {key: value for key, value in os.environ.items() if key != "CEP_CONFIG"}
    content = subprocess.check_output(
        [sys.executable, "-c", script], cwd=tmp_path / "moved", env=environment
    )
    xr.testing.assert_identical(pickle.loads(content), cep.read_dataset(url, "so", sel=BASIN))


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask_computes_on_an_output(cluster: LocalCluster, tmp_path: Path, scheduler: str) -> None:
    url = publish_snapshot(cluster, tmp_path)
    cep.download_dataset(url, "so", sel=BASIN, output=tmp_path / "basin")
    expected = cep.read_dataset(url, "so", sel=BASIN)
    with cep.open_output(tmp_path / "basin") as dataset:
        result = dataset.chunk(depth=1).compute(scheduler=scheduler, num_workers=2)
        points = {
            "lat": xr.DataArray([3, 50], dims="point"),
            "lon": xr.DataArray([39, 0], dims="point"),
        }
        xr.testing.assert_identical(dataset.isel(points).load(), expected.isel(points))
    xr.testing.assert_identical(result, expected)


def test_download_resumes_after_a_holder_returns(own_cluster: LocalCluster, tmp_path: Path) -> None:
    """The metadata is in the first third of the file, and the last third is unavailable."""
    original = xr.Dataset({"v": (("y", "x"), np.arange(600_000.0).reshape(600, 1000))})
    original.to_netcdf(tmp_path / "a.nc", format="NETCDF3_64BIT")
    url = f"{own_cluster.publish_thirds('a.nc', (tmp_path / 'a.nc').read_bytes())}/a.nc"
    options = {"isel": {"x": slice(500)}, "output": tmp_path / "half", "config": own_cluster.config}
    own_cluster.send_signal("node-2", signal.SIGKILL)
    with pytest.raises(cep.UnavailableError):
        cep.download_dataset(url, **options)
    with pytest.raises(FileNotFoundError, match="no call of download_dataset has completed"):
        cep.open_output(tmp_path / "half")

    run_command("cluster", "up", own_cluster.directory)
    summary = cep.download_dataset(url, **options)
    assert summary.received_bytes <= 0.34 * summary.requested_bytes
    assert cep.download_dataset(url, **options).received_bytes == 0
    xr.testing.assert_identical(cep.open_output(tmp_path / "half"), original.isel(x=slice(500)))


def test_another_selection_needs_overwrite(cluster: LocalCluster, tmp_path: Path) -> None:
    """Both selections lie in the same chunks."""
    url, output = publish_snapshot(cluster, tmp_path), tmp_path / "output"
    cep.download_dataset(url, "so", isel={"lat": 0}, output=output)
    with cep.open_output(output) as dataset:
        pickled = pickle.dumps(dataset)
    with pytest.raises(cep.InvalidRequestError, match="another selection; pass overwrite=True"):
        cep.download_dataset(url, "so", isel={"lat": 1}, output=output)
    assert cep.open_output(output).lat == -89.5
    cep.download_dataset(url, "so", isel={"lat": 1}, output=output, overwrite=True)
    assert cep.open_output(output).lat == -88.5
    with pytest.raises(cep.InvalidRequestError, match="replaced since it was opened"):
        pickle.loads(pickled).load()

    for name in ("notes", "other.dataset.json"):
        (tmp_path / name).write_text("a user's file")
        with pytest.raises(cep.InvalidRequestError, match=name):
            cep.download_dataset(url, "so", output=tmp_path / name.removesuffix(".dataset.json"))
        assert (tmp_path / name).read_text() == "a user's file"


@pytest.mark.parametrize("name", ["contiguous.nc", "v3.zarr"])
def test_bytes_that_an_output_lacks_are_not_invented(
    cluster: LocalCluster, tmp_path: Path, name: str
) -> None:
    url, output = publish_snapshot(cluster, tmp_path, name), tmp_path / "output"
    cep.download_dataset(url, "so", isel={"lat": slice(60, 80)}, output=output)
    description = json.loads((tmp_path / "output.dataset.json").read_text())
    description["selection"]["indexes"] = {}
    (tmp_path / "output.dataset.json").write_text(json.dumps(description))
    with pytest.raises(cep.InvalidRequestError, match="download it again"):
        cep.open_output(output).load()
    os.truncate(output, 100)
    with pytest.raises(cep.InvalidRequestError, match="has 100 bytes"):
        cep.open_output(output)


def test_edited_description_is_named_in_the_error(cluster: LocalCluster, tmp_path: Path) -> None:
    url, output = publish_snapshot(cluster, tmp_path), tmp_path / "output"
    cep.download_dataset(url, "so", isel={"lat": 0}, output=output)
    original = (path := tmp_path / "output.dataset.json").read_text()
    for part, key, value in [
        ("selection", "indexes", {"lat": None}),
        ("selection", "indexes", {"lat": 10**6}),
        ("selection", "decode_options", None),
        ("listing", "absent_files", 7),
    ]:
        description = json.loads(original)
        description[part][key] = value
        path.write_text(json.dumps(description))
        with pytest.raises(cep.InvalidRequestError, match=r"output\.dataset\.json"):
            cep.open_output(output)


def test_storage_options_reach_the_client(cluster: LocalCluster, tmp_path: Path) -> None:
    with pytest.raises(cep.InvalidRequestError, match="stall_timeout"):
        cep.download_dataset(
            "a@v1/a.nc", output=tmp_path / "a", storage_options={"stall_timeout": "soon"}
        )


def test_stored_plan_serves_only_equal_arguments_and_may_be_damaged(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    url, output = publish_snapshot(cluster, tmp_path), tmp_path / "output"
    for index in (0, 1):
        xr.Dataset({"index": ((), index)}).to_zarr(tmp_path / "i", mode="w", zarr_format=2)
        isel = {"lat": xr.open_dataset(tmp_path / "i", engine="zarr", cache=False)["index"]}
        cep.download_dataset(url, "so", isel=isel, output=output, overwrite=True)
        assert cep.open_output(output).lat == index - 89.5
    [plan_path] = tmp_path.glob("output.cep/dataset-*.json")
    plan_path.write_text(plan_path.read_text().replace('lat\\": 1', 'lat\\": 2'))
    assert cep.download_dataset(url, "so", isel=isel, output=output).received_bytes == 0
    assert cep.open_output(output).lat == -88.5


def test_parent_of_a_link_is_that_of_its_target(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_snapshot(cluster, tmp_path)
    (tmp_path / "scratch" / "run").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "scratch" / "run")
    (tmp_path / "scratch" / "cluster.toml").symlink_to(cluster.config)
    (tmp_path / "output").write_text("a user's file")
    output, config = tmp_path / "link/../output", tmp_path / "link/../cluster.toml"
    cep.download_dataset(url, "so", isel={"lat": 0}, output=output, config=config, overwrite=True)
    assert (tmp_path / "output").read_text() == "a user's file"
    assert cep.open_output(tmp_path / "scratch" / "output").lat == cep.open_output(output).lat


def test_path_may_start_with_a_dot(cluster: LocalCluster, tmp_path: Path) -> None:
    url = publish_snapshot(cluster, tmp_path).replace("/zlib.nc", "/./zlib.nc")
    cep.download_dataset(url, "so", isel={"lat": 0}, output=tmp_path / "output")
    assert cep.open_output(tmp_path / "output").load().lat == -89.5


def test_output_that_is_replaced_while_it_opens_is_refused(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    url, path = publish_snapshot(cluster, tmp_path), tmp_path / "output"
    cep.download_dataset(url, output=path)
    read_index = _packed.read_index

    def read_index_and_replace(name: str) -> object:
        index = read_index(name)
        (tmp_path / "other").write_bytes(path.read_bytes())
        (tmp_path / "other").replace(path)
        return index

    monkeypatch.setattr(_packed, "read_index", read_index_and_replace)
    with pytest.raises(cep.InvalidRequestError, match="has been replaced"):
        cep.open_output(path)
