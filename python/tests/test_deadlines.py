"""Reads that must not wait for other bytes, and warnings that must not be lost."""

import asyncio
import signal
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import fsspec
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command
from test_streams import wait_for_text

import cep
from cep import _monitor, _native
from cep._arguments import build_pattern_read
from cep._asyncio import run_operation
from cep.client import try_read


def test_small_read_does_not_wait_for_a_corrupt_neighbor(
    cluster: LocalCluster, content: bytes
) -> None:
    source = cluster.write_files({"a": content})
    url = f"{cluster.publish_path(source)}/a"
    filesystem = cep.CepFileSystem(wait_for_holders=60)
    with filesystem.open(url) as file:
        with (source / "a").open("r+b") as published:
            published.seek(60_000)
            published.write(b"changed")
        started_at = time.monotonic()
        assert file.read(10) == content[:10]
        assert time.monotonic() - started_at < 60


def test_optional_read_does_not_wait_twice_for_a_holder(own_cluster: LocalCluster) -> None:
    client, url = own_cluster.client, f"{own_cluster.publish_files({'a': b'1'}, range(3))}/a"
    for node in range(3):
        own_cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    assert try_read(client, url, 0, 1) is None
    started_at = time.monotonic()
    assert try_read(client, url, 0, 1) is None
    duration_s = time.monotonic() - started_at
    for node in range(3):
        own_cluster.send_signal(f"node-{node}", signal.SIGCONT)
    # Each of the three holders would take 1.2 s.
    assert duration_s < 3.6
    assert client.read(url) == b"1"


def test_read_outlasts_a_paused_holder_with_a_paused_leader(own_cluster: LocalCluster) -> None:
    client, url = own_cluster.client, f"{own_cluster.publish_files({'a': b'content'})}/a"
    assert client.read(url) == b"content"
    own_cluster.send_signal("scheduler-0", signal.SIGSTOP)
    own_cluster.send_signal("node-0", signal.SIGSTOP)
    threading.Timer(3, own_cluster.send_signal, ["node-0", signal.SIGCONT]).start()
    try:
        assert client.read(url) == b"content"
    finally:
        own_cluster.send_signal("scheduler-0", signal.SIGCONT)


def test_concurrent_strided_reads_do_not_exceed_a_limit(cluster: LocalCluster) -> None:
    client, version = cluster.client, cluster.publish_files({"a": bytes(40_000_000)})
    client.stat(f"{version}/a")
    counts = {stride: 40_000_000 // stride for stride in (29, 31, 37, 41, 43, 47, 53, 59)}

    async def read_concurrently() -> list[list[bytes]]:
        reads = [build_pattern_read("a", [(0, 1, *item)]) for item in counts.items()]
        operations = [client.binding.read_all(version, [read], False) for read in reads]
        return await asyncio.gather(*map(run_operation, operations))

    assert [len(result) for [result] in asyncio.run(read_concurrently())] == [*counts.values()]


def test_blocks_warn_of_the_first_bytes_of_their_files(
    own_cluster: LocalCluster, caplog: pytest.LogCaptureFixture
) -> None:
    content = xr.Dataset({"a": ("x", np.ones(9000))}).to_netcdf(engine="scipy")
    url = f"{own_cluster.publish_thirds('a.nc', bytes(content))}/a.nc"
    with (
        cep.DatasetReader(url, config=own_cluster.config) as reader,
        reader.iter_blocks("a", "x", 1000) as blocks,
    ):
        next(blocks)
        wait_for_text(
            "test@", lambda: run_command("requests", "--config", own_cluster.config).stdout
        )
        own_cluster.send_signal("node-2", signal.SIGKILL)
        wait_for_text("bytes are unavailable", lambda: caplog.text)


@pytest.mark.parametrize("engine", ["scipy", "h5netcdf"])
def test_blocks_do_not_warn_of_a_header_that_they_have_read(
    own_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, engine: str
) -> None:
    content = xr.Dataset({"a": ("x", np.ones(300_000))}).to_netcdf(engine=engine)
    url = f"{own_cluster.publish_thirds('a.nc', bytes(content))}/a.nc"
    is_needed, verdicts = _monitor._is_needed, []

    def record_verdict(*arguments: object) -> bool:
        verdict = True
        try:
            return (verdict := is_needed(*arguments))
        finally:
            verdicts.append(verdict)

    monkeypatch.setattr(_monitor, "_is_needed", record_verdict)
    with (
        cep.DatasetReader(url, config=own_cluster.config) as reader,
        reader.iter_blocks("a", "x", 1000, isel={"x": slice(200_000, None)}) as blocks,
    ):
        next(blocks)
        own_cluster.send_signal("node-0", signal.SIGKILL)
        wait_for_text("True", lambda: str(bool(verdicts)))
    assert not any(verdicts)


def test_download_logs_its_ranges_and_counts_its_bytes(
    own_cluster: LocalCluster, caplog: pytest.LogCaptureFixture, tmp_path: Path
) -> None:
    url = f"{own_cluster.publish_thirds('a', bytes(300_000))}/a"
    own_cluster.send_signal("node-1", signal.SIGKILL)
    with pytest.raises(cep.UnavailableError) as error:
        own_cluster.client.download(url, tmp_path / "output")
    # Another thread may be logging the warning.
    wait_for_text(
        str(error.value.ranges), lambda: str([vars(item).get("ranges") for item in caplog.records])
    )
    assert own_cluster.client.get_statistics().scheduled_bytes == 200_000


def test_concurrent_warnings_are_all_logged(
    own_cluster: LocalCluster, caplog: pytest.LogCaptureFixture
) -> None:
    url, stream_count = f"{own_cluster.publish_files({'a': b'1'})}/a", 60
    own_cluster.send_signal("node-0", signal.SIGKILL)
    client, timeout_at = cep.Client(own_cluster.config, no_relay=True), time.monotonic() + 60
    with ExitStack() as stack:
        for _ in range(stream_count):
            stack.enter_context(client.stream(url))
        while caplog.text.count("unavailable") < stream_count and time.monotonic() < timeout_at:
            # Each waiting call does this, and so competes for the queue.
            for _ in range(1000):
                _native.log_warnings()
    assert caplog.text.count("unavailable") >= stream_count


@pytest.mark.parametrize("depth", [0, 1])
def test_walk_raises_in_an_outage(
    cluster: LocalCluster, filesystem: cep.CepFileSystem, depth: int
) -> None:
    version, binding = cluster.publish_files({"a/b": b"1"}), filesystem.client.binding
    assert list(filesystem.walk(version)) == [(version, ["a"], []), (f"{version}/a", [], ["b"])]
    results = [binding.list_directory(version, "", False)] * depth + [cep.RetryError("no leader")]
    filesystem.client.binding = Mock(list_directory=Mock(side_effect=results))
    with pytest.raises(cep.RetryError):
        list(filesystem.walk(version))


@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "blockcache"])
def test_cache_does_not_take_an_outage_for_an_absent_path(
    cluster: LocalCluster, filesystem: cep.CepFileSystem, tmp_path: Path, protocol: str
) -> None:
    url = f"cep://{cluster.publish_files({'a/b': b'1'})}"
    cache = fsspec.filesystem(protocol, fs=filesystem, skip_instance_cache=True)
    checks = (cache.exists, cache.isfile, cache.isdir)
    results = [[check(f"{url}/{path}") for check in checks] for path in ("a", "a/b", "c")]
    assert results == [[True, False, True], [True, True, False], [False, False, False]]
    assert fsspec.filesystem(protocol, target_protocol="file").isdir(str(tmp_path))
    filesystem.client.binding = Mock(stat=Mock(side_effect=cep.RetryError("no leader")))
    for check in checks:
        with pytest.raises(cep.RetryError):
            check(f"{url}/a/b")
