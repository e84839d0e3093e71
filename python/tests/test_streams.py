"""Ordered streams of bytes and of dataset blocks."""

import signal
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command

import cep


def test_stream_yields_the_packed_selection(
    cluster: LocalCluster, url: str, content: bytes
) -> None:
    assert b"".join(cluster.client.stream(url, window="256KiB")) == content
    rows = b"".join(content[start : start + 700] for start in range(5, 2_900_000, 1000))
    blocks = cluster.client.stream(url, [(5, 700, 1000, 2900)], window=300_000, skip_bytes=1001)
    assert b"".join(blocks) == rows[1001:]
    assert list(cluster.client.stream(url, skip_bytes=len(content))) == []


def test_invalid_stream_raises(cluster: LocalCluster, url: str, content: bytes) -> None:
    with pytest.raises(cep.InvalidRequestError, match="minimum"):
        list(cluster.client.stream(url, window=1))
    with pytest.raises(cep.InvalidRequestError, match="cannot skip"):
        list(cluster.client.stream(url, skip_bytes=len(content) + 1))
    with pytest.raises(cep.InvalidRequestError):
        cluster.client.stream(url, skip_bytes=-1)


def test_closed_stream_does_not_appear_complete(cluster: LocalCluster, url: str) -> None:
    with cluster.client.stream(url, window="256KiB") as blocks:
        next(blocks)
    with pytest.raises(cep.CepError, match="close"):
        next(blocks)


def test_stream_yields_every_byte_before_a_loss(own_cluster: LocalCluster, content: bytes) -> None:
    version = own_cluster.publish_thirds("a", content)
    own_cluster.send_signal("node-1", signal.SIGKILL)
    blocks, received = own_cluster.client.stream(f"{version}/a", window="256KiB"), bytearray()

    with pytest.raises(cep.UnavailableError):
        for block in blocks:
            received += block

    assert received == content[: len(content) // 3]
    with pytest.raises(cep.CepError, match="UnavailableError"):
        next(blocks)


def build_dataset() -> xr.Dataset:
    values = np.arange(10 * 40 * 50, dtype="f4").reshape(10, 40, 50)
    return xr.Dataset(
        {"a": (("time", "y", "x"), values), "b": (("time", "y"), values[..., 0])},
        {"time": np.arange(10) * 6, "y": np.arange(40) - 20},
    )


def test_blocks_concatenate_to_the_selection(cluster: LocalCluster, tmp_path: Path) -> None:
    original = build_dataset()
    original.to_netcdf(tmp_path / "a.nc", encoding={"a": {"zlib": True, "chunksizes": (4, 20, 50)}})
    sel = {"time": slice(6, 48), "y": slice(-3, 9)}
    with cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/a.nc") as reader:
        blocks = list(reader.iter_blocks(["a", "b"], "time", 3, sel=sel))
        unordered = list(reader.iter_blocks("b", "y", 2, isel={"y": [7, 1, 30]}))
        with pytest.raises(KeyError, match="'x'"):
            reader.iter_blocks("b", "x", 1)
        with pytest.raises(cep.InvalidRequestError, match="size is 0"):
            reader.iter_blocks("b", "y", 0)
        with pytest.raises(cep.InvalidRequestError, match="drops"):
            reader.iter_blocks("b", "y", 1, isel={"y": 0})

    assert [block.sizes["time"] for block in blocks] == [3, 3, 2]
    xr.testing.assert_equal(xr.concat(blocks, "time"), original.sel(sel))
    xr.testing.assert_equal(xr.concat(unordered, "y"), original[["b"]].isel(y=[7, 1, 30]))


def wait_for_text(expected: str, get_text: Callable[[], str]) -> None:
    """Fails unless the result of `get_text` contains `expected` within 30 s."""
    deadline = time.monotonic() + 30
    while expected not in (text := get_text()):
        assert time.monotonic() < deadline, text
        time.sleep(0.1)


def test_finished_blocks_leave_no_failed_request(own_cluster: LocalCluster, tmp_path: Path) -> None:
    xr.Dataset({"a": ("x", np.ones(500_000))}).to_netcdf(tmp_path / "a.nc")
    url = f"{own_cluster.publish_path(tmp_path / 'a.nc')}/a.nc"

    def list_requests() -> str:
        output = run_command("requests", "--config", own_cluster.config).stdout
        assert "failed" not in output
        return output

    with cep.DatasetReader(url, config=own_cluster.config) as reader:
        blocks = reader.iter_blocks("a", "x", 100_000)
        next(blocks)
        wait_for_text("active", list_requests)
        assert len(list(blocks)) == 4
        wait_for_text("cancelled", list_requests)


def test_blocks_before_a_loss_are_yielded(own_cluster: LocalCluster, tmp_path: Path) -> None:
    original, store = build_dataset()[["a"]], tmp_path / "store"
    original.to_zarr(store, zarr_format=2, encoding={"a": {"chunks": (2, 40, 50)}})
    chunk = (store / "a" / "2.0.0").rename(tmp_path / "chunk")
    client, version = own_cluster.client, own_cluster.create_version_name()
    client.publish(version, store, own_cluster.get_node_directory(0))
    client.publish(version, chunk, own_cluster.get_node_directory(1), file_name="a/2.0.0")
    client.seal(version)
    own_cluster.send_signal("node-1", signal.SIGKILL)

    with cep.DatasetReader(version, config=own_cluster.config) as reader:
        blocks = reader.iter_blocks("a", "time", 2)
        for start in (0, 2):
            xr.testing.assert_equal(next(blocks), original.isel(time=slice(start, start + 2)))
        with pytest.raises(cep.UnavailableError, match="2.0.0"):
            next(blocks)
        with pytest.raises(cep.CepError, match="UnavailableError"):
            next(blocks)


@pytest.mark.parametrize("pattern", ["*.nc", "store"])
def test_loss_far_ahead_is_logged_while_the_consumer_blocks(
    own_cluster: LocalCluster, tmp_path: Path, caplog: pytest.LogCaptureFixture, pattern: str
) -> None:
    original = xr.Dataset({"a": (("time", "x"), np.ones((10, 50_000)))}, {"time": np.arange(10)})
    directory = tmp_path / "data"
    encoding = {"a": {"chunks": (1, 50_000), "compressors": None}}
    original.to_zarr(directory / "store", zarr_format=2, encoding=encoding)
    for step in range(10):
        original.isel(time=[step]).to_netcdf(directory / f"{step}.nc")
    name = "store/a/9.0" if pattern == "store" else "9.nc"
    last_file = (directory / name).rename(tmp_path / "last")
    client, version = own_cluster.client, own_cluster.create_version_name()
    client.publish(version, directory, own_cluster.get_node_directory(0))
    client.publish(version, last_file, own_cluster.get_node_directory(1), file_name=name)
    client.seal(version)
    expected_warning = f"{last_file.stat().st_size} bytes are unavailable"

    with cep.DatasetReader(f"{version}/{pattern}", config=own_cluster.config) as reader:
        blocks = reader.iter_blocks("a", "time", 1)
        next(blocks)
        own_cluster.send_signal("node-1", signal.SIGKILL)
        wait_for_text(expected_warning, lambda: caplog.text)
        for step in range(1, 9):
            xr.testing.assert_equal(next(blocks), original.isel(time=[step]))
        with pytest.raises(cep.UnavailableError):
            next(blocks)


def test_large_read_is_one_request_for_interleaved_variables(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    values = np.random.default_rng(1).random((3000, 1001))
    original = xr.Dataset(
        {"a": (("time", "x"), values), "b": (("time", "x"), -values), "c": ("time", values[:, 0])}
    )
    original.to_netcdf(tmp_path / "a.nc", format="NETCDF3_64BIT", unlimited_dims=["time"])
    client = cep.CepFileSystem(config=cluster.config).client
    with cep.DatasetReader(
        f"{cluster.publish_path(tmp_path)}/a.nc", config=cluster.config
    ) as reader:
        request_count = client.get_statistics().scheduled_request_count
        xr.testing.assert_equal(reader.read(), original)
    assert client.get_statistics().scheduled_request_count == request_count + 1


def test_large_read_raises_before_it_reaches_a_loss(
    own_cluster: LocalCluster, tmp_path: Path
) -> None:
    xr.Dataset({"a": ("x", np.arange(6e6))}).to_netcdf(tmp_path / "a.nc", format="NETCDF3_64BIT")
    version = own_cluster.publish_thirds("a.nc", (tmp_path / "a.nc").read_bytes())
    own_cluster.send_signal("node-2", signal.SIGKILL)
    # At this rate, the bytes before the loss take longer than the test's timeout.
    options = {"download_limit": "100kB"}
    with pytest.raises(cep.UnavailableError):
        cep.read_dataset(f"{version}/a.nc", config=own_cluster.config, storage_options=options)
