"""Series of calls during and after an outage of a holder or of the scheduler."""

import asyncio
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command
from test_streams import wait_for_text

import cep
from cep import _monitor
from cep._arguments import build_pattern_read
from cep._asyncio import run_operation
from cep._storage import ClusterStorage

# A report of its own takes a read at least 20 s.
REPORT_DELAY_S = 20


def test_confirmed_loss_lasts_until_the_holder_returns(
    own_cluster: LocalCluster, content: bytes
) -> None:
    client, url = own_cluster.client, f"{own_cluster.publish_thirds('a', content)}/a"
    own_cluster.send_signal("node-1", signal.SIGKILL)
    with pytest.raises(cep.UnavailableError):
        client.read(url, 999_000, 1_001_000)

    request_count = client.get_statistics().scheduled_request_count
    with pytest.raises(cep.UnavailableError) as raised:
        client.read(url, 999_990, 1_000_010)
    assert raised.value.ranges == [("a", 1_000_000, 10, "unreachable")]
    assert client.get_statistics().scheduled_request_count == request_count

    started_at = time.monotonic()
    with pytest.raises(cep.UnavailableError, match="node-1") as raised:
        client.read(url)
    assert raised.value.ranges == [("a", 1_000_000, 1_000_000, "unreachable")]
    assert time.monotonic() - started_at < REPORT_DELAY_S - 2

    run_command("cluster", "up", own_cluster.directory)
    assert client.read(url, 999_990, 1_000_010) == content[999_990:1_000_010]


def test_confirmed_loss_ends_with_a_new_replica(own_cluster: LocalCluster) -> None:
    files = {"a": b"first", "b": b"second"}
    client, version = own_cluster.client, own_cluster.publish_files(files)
    assert client.read(f"{version}/b") == files["b"]
    own_cluster.send_signal("node-0", signal.SIGKILL)
    with pytest.raises(cep.UnavailableError):
        client.read(f"{version}/a")
    client.publish(version, own_cluster.write_files(files), own_cluster.get_node_directory(1))
    assert {name: client.read(f"{version}/{name}") for name in files} == files


def test_confirmed_loss_does_not_hide_a_paused_relay(
    own_cluster: LocalCluster, content: bytes, tmp_path: Path
) -> None:
    client, output = own_cluster.client, tmp_path / "output"
    version = own_cluster.publish_files({"lost": content[::-1], "relayed": content})
    command = [sys.executable, "-m", "cep", "get", version, "relayed", "-o", str(output)]
    with subprocess.Popen([*command, "--linger", "1h", "--config", own_cluster.config]) as relay:
        try:
            wait_for_text("True", lambda: str(output.exists()))
            own_cluster.send_signal("node-0", signal.SIGKILL)
            with pytest.raises(cep.UnavailableError):
                client.read(f"{version}/lost", 0, 100)
            relay.send_signal(signal.SIGSTOP)
            threading.Timer(3, relay.send_signal, [signal.SIGCONT]).start()
            assert client.read(f"{version}/relayed") == content
        finally:
            relay.kill()


@pytest.mark.parametrize("has_failed_read", [False, True])
def test_cached_reads_do_not_wait_for_a_paused_leader(
    own_cluster: LocalCluster, has_failed_read: bool
) -> None:
    version, filesystem = own_cluster.publish_files({"a": b"1"}), own_cluster.create_filesystem()
    url, read_count = f"{version}/a", 10
    assert filesystem.exists(url)
    if has_failed_read:
        own_cluster.send_signal("node-0", signal.SIGKILL)
        assert ClusterStorage(filesystem.client).try_read_range(url, 0, 1) is None
        run_command("cluster", "up", own_cluster.directory)
        assert own_cluster.client.read(url) == b"1"
        # The client avoids a holder for 0.5 s after its failure.
        time.sleep(0.5)
    own_cluster.send_signal("scheduler-0", signal.SIGSTOP)
    assert filesystem.exists(url)
    started_at = time.monotonic()
    assert [filesystem.cat_file(url) for _ in range(read_count)] == [b"1"] * read_count
    # Each wait for the leader would take 2 s.
    assert time.monotonic() - started_at < read_count
    own_cluster.send_signal("scheduler-0", signal.SIGCONT)


def test_read_does_not_wait_for_the_loss_of_a_concurrent_one(own_cluster: LocalCluster) -> None:
    version = own_cluster.create_version_name()
    for node, name in enumerate(["intact", "lost"]):
        source = own_cluster.write_files({name: bytes(34_000_000)})
        own_cluster.client.publish(version, source, own_cluster.get_node_directory(node))
    own_cluster.client.seal(version)
    own_cluster.send_signal("node-1", signal.SIGKILL)
    client = cep.Client(own_cluster.config, wait_for_holders="1h")

    async def read_both() -> list[bytes]:
        tasks = []
        for name in ("intact", "lost"):
            client.stat(f"{version}/{name}")
            # These leaves exceed the limit of a direct read.
            reads = [build_pattern_read(name, [(0, 1, 250, 136_000)])]
            operation = client.binding.read_all(version, reads, False)
            tasks.append(asyncio.create_task(run_operation(operation)))
        return await asyncio.wait_for(tasks[0], 90)

    assert asyncio.run(read_both()) == [bytes(136_000)]
    wait_for_text("cancelled", lambda: run_command("requests", "--config", client.config).stdout)


def test_read_outlasts_a_paused_holder_without_a_leader(own_cluster: LocalCluster) -> None:
    client, url = own_cluster.client, f"{own_cluster.publish_files({'a': b'content'})}/a"
    assert client.read(url) == b"content"
    own_cluster.send_signal("scheduler-0", signal.SIGKILL)
    own_cluster.send_signal("node-0", signal.SIGSTOP)
    threading.Timer(3, own_cluster.send_signal, ["node-0", signal.SIGCONT]).start()
    time.sleep(0.2)
    assert [client.read(url), client.read(url)] == [b"content"] * 2
    assert client.stat(url).size == 7


def test_small_reads_do_not_wait_for_lost_neighbors(
    own_cluster: LocalCluster, content: bytes
) -> None:
    url, filesystem = (
        own_cluster.publish_thirds("a", content) + "/a",
        own_cluster.create_filesystem(),
    )
    own_cluster.send_signal("node-1", signal.SIGKILL)
    with filesystem.open(url) as file:
        for offset in range(0, 1_000_000, 10_000):
            assert file.read(10_000) == content[offset : offset + 10_000]
            assert filesystem.client.get_statistics().scheduled_request_count == 0


def test_stream_logs_a_loss_between_calls(
    own_cluster: LocalCluster, content: bytes, caplog: pytest.LogCaptureFixture
) -> None:
    url = f"{own_cluster.publish_thirds('a', content)}/a"
    own_cluster.send_signal("node-2", signal.SIGKILL)
    with own_cluster.client.stream(url, window="256KiB"):
        wait_for_text("1000001 bytes are unavailable", lambda: caplog.text)
        wait_for_text("True", lambda: str([getattr(r, "confirmed", None) for r in caplog.records]))


@pytest.mark.parametrize("method", ["read", "download", "stream"])
def test_unconfirmed_loss_raises_retry_error_with_its_ranges(
    own_cluster: LocalCluster,
    content: bytes,
    tmp_path: Path,
    caplog: pytest.LogCaptureFixture,
    method: str,
) -> None:
    """The leader ends after it has acknowledged the request, so it cannot confirm the loss."""
    url = f"{own_cluster.publish_thirds('a', content)}/a"
    client = cep.Client(own_cluster.config, stall_timeout=30)
    calls = {
        "read": lambda: client.read(url),
        "download": lambda: client.download(url, tmp_path / "output"),
        "stream": lambda: list(client.stream(url)),
    }
    own_cluster.send_signal("node-1", signal.SIGKILL)
    with ThreadPoolExecutor() as pool:
        future = pool.submit(calls[method])
        wait_for_text("active", lambda: run_command("requests", "--config", client.config).stdout)
        time.sleep(3)
        own_cluster.send_signal("scheduler-0", signal.SIGKILL)
    error, expected = future.exception(), [("a", 1_000_000, 1_000_000, "unreachable")]
    assert (type(error), error.ranges) == (cep.RetryError, expected)
    reports = [(r.ranges, r.confirmed) for r in caplog.records if hasattr(r, "ranges")]
    assert reports == [(expected, False)]


def test_direct_read_without_a_leader_lists_its_ranges(
    own_cluster: LocalCluster, content: bytes, caplog: pytest.LogCaptureFixture
) -> None:
    client, url = own_cluster.client, f"{own_cluster.publish_thirds('a', content)}/a"
    assert client.read(url) == content
    for name in ("scheduler-0", "node-1"):
        own_cluster.send_signal(name, signal.SIGKILL)
    with pytest.raises(cep.RetryError) as raised:
        client.read(url, 999_990, 1_000_010)
    assert raised.value.ranges == [("a", 1_000_000, 10, "unreachable")]
    reports = [(r.ranges, r.confirmed) for r in caplog.records if hasattr(r, "ranges")]
    assert reports == [(raised.value.ranges, False)]


def test_removal_ends_cached_metadata(cluster: LocalCluster, filesystem: cep.CepFileSystem) -> None:
    version = cluster.publish_files({"a": b"content"})
    assert filesystem.exists(version) and filesystem.exists(f"{version}/a")
    run_command("rm", version)
    assert not filesystem.exists(version)
    with pytest.raises(cep.VersionRemovedError):
        filesystem.exists(f"{version}/a")


def test_error_has_every_unavailable_range(own_cluster: LocalCluster, content: bytes) -> None:
    url = f"{own_cluster.publish_thirds('a', content)}/a"
    for name in ("node-0", "node-1"):
        own_cluster.send_signal(name, signal.SIGKILL)
    with pytest.raises(cep.UnavailableError) as raised:
        own_cluster.client.read_patterns(url, [(8, 4, 10, 199_999)])
    ranges = pickle.loads(pickle.dumps(raised.value)).ranges
    expected = [("a", offset, 4, "unreachable") for offset in range(8, 1_999_990, 10)]
    assert list(ranges) == expected
    assert (ranges[0], ranges[-1], ranges[5:9]) == (expected[0], expected[-1], expected[5:9])


def test_blocks_are_monitored_after_an_outage_of_the_scheduler(
    own_cluster: LocalCluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    content = xr.Dataset({"a": ("x", np.ones(300_000))}).to_netcdf(engine="scipy")
    url = f"{own_cluster.publish_thirds('a.nc', bytes(content))}/a.nc"
    with cep.DatasetReader(url, config=own_cluster.config) as reader:
        own_cluster.send_signal("scheduler-0", signal.SIGKILL)
        with reader.iter_blocks("a", "x", 1000) as blocks:
            next(blocks)
            wait_for_text("cannot monitor", lambda: caplog.text)
            run_command("cluster", "up", own_cluster.directory)
            arguments = ("requests", "--config", own_cluster.config)
            wait_for_text("active", lambda: run_command(*arguments).stdout)


def test_download_needs_neither_lost_neighbors_nor_durable_bytes(
    own_cluster: LocalCluster, tmp_path: Path
) -> None:
    original = xr.Dataset({"a": ("x", np.arange(1500.0))})
    url = f"{own_cluster.publish_thirds('a.nc', bytes(original.to_netcdf(engine='scipy')))}/a.nc"
    options = {"isel": {"x": slice(9)}, "output": tmp_path / "out", "config": own_cluster.config}
    own_cluster.send_signal("node-1", signal.SIGKILL)
    cep.download_dataset(url, **options)
    own_cluster.send_signal("node-0", signal.SIGKILL)
    assert cep.download_dataset(url, **options).received_bytes == 0
    xr.testing.assert_identical(cep.open_output(tmp_path / "out"), original.isel(x=slice(9)))


def test_blocks_warn_only_of_selected_bytes(
    own_cluster: LocalCluster, caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    content = xr.Dataset({"a": ("x", np.ones(300_000))}).to_netcdf(engine="h5netcdf")
    url = f"{own_cluster.publish_thirds('a.nc', bytes(content))}/a.nc"
    is_needed, verdicts = _monitor._is_needed, []

    def record_verdict(*arguments: object) -> bool:
        verdicts.append(verdict := is_needed(*arguments))
        return verdict

    monkeypatch.setattr(_monitor, "_is_needed", record_verdict)
    monkeypatch.setattr(_monitor, "_CHECK_TIMEOUT_S", 60)
    with cep.DatasetReader(url, config=own_cluster.config) as reader:
        iterators = [
            reader.iter_blocks("a", "x", 1000, isel={"x": slice(end)}) for end in (90_000, 110_000)
        ]
        for blocks in iterators:
            next(blocks)
        own_cluster.send_signal("node-1", signal.SIGKILL)
        wait_for_text("[False, True]", lambda: str(sorted(set(verdicts))))
        wait_for_text("True", lambda: str([getattr(r, "confirmed", None) for r in caplog.records]))
        assert len(list(iterators[0])) == 89
        iterators[1].close()
    # Only the second iterator warns: of the confirmed loss, and perhaps of its report before that.
    assert [record.confirmed for record in caplog.records] in ([True], [False, True])
