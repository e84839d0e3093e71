"""Stopped, paused and corrupt holders, and a stopped scheduler."""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import zarr
from local_cluster import LocalCluster

import cep

# The guarantee for unavailable data.
SILENCE_LIMIT_SECONDS = 30


def corrupt_byte(path: Path, offset: int) -> None:
    """Flips one byte, and keeps the file's modification time."""
    status = path.stat()
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_unavailable_chunk_is_not_a_fill_value(own_cluster: LocalCluster, tmp_path: Path) -> None:
    store, version = tmp_path / "store", own_cluster.create_version_name()
    array = zarr.create_array(store, shape=(8,), chunks=(2,), dtype="f8", fill_value=np.nan)
    array[0:2], array[4:8] = 1, 2
    chunk = (store / "c" / "2").rename(tmp_path / "chunk")
    client = own_cluster.client
    client.publish(version, store, own_cluster.get_node_directory(0))
    client.publish(version, chunk, own_cluster.get_node_directory(1), file_name="c/2")
    client.seal(version)
    own_cluster.send_signal("node-1", signal.SIGKILL)

    options = {"config": str(own_cluster.config)}
    array = zarr.open_array(f"cep://{version}", mode="r", storage_options=options)
    np.testing.assert_array_equal(array[0:4], [1, 1, np.nan, np.nan])
    start = time.monotonic()
    with pytest.raises(cep.UnavailableError, match="c/2"):
        array[:]
    assert time.monotonic() - start < SILENCE_LIMIT_SECONDS


def test_paused_holder_fails_exactly_its_ranges(own_cluster: LocalCluster, content: bytes) -> None:
    url, filesystem = (
        f"{own_cluster.publish_thirds('a', content)}/a",
        own_cluster.create_filesystem(),
    )
    assert filesystem.cat_file(url) == content
    own_cluster.send_signal("node-1", signal.SIGSTOP)

    start = time.monotonic()
    results = filesystem.cat_ranges(
        [url] * 3, [0, 999_000, 1_999_990], [None, 1_000_000, 2_000_010]
    )
    assert time.monotonic() - start < SILENCE_LIMIT_SECONDS
    assert results[0].ranges == [("a", 1_000_000, 1_000_000, "unreachable")]
    assert results[1] == content[999_000:1_000_000]
    assert results[2].ranges == [("a", 1_999_990, 10, "unreachable")]

    own_cluster.send_signal("node-1", signal.SIGCONT)
    assert filesystem.cat_file(url) == content


def test_file_reads_up_to_an_unavailable_range(own_cluster: LocalCluster, content: bytes) -> None:
    url = f"{own_cluster.publish_thirds('a', content)}/a"
    own_cluster.send_signal("node-1", signal.SIGKILL)
    with own_cluster.create_filesystem().open(url) as file:
        file.seek(999_990)
        assert file.read(10) == content[999_990:1_000_000]


def test_only_copy_is_corrupt(own_cluster: LocalCluster, content: bytes) -> None:
    source = own_cluster.write_files({"a": content})
    url = f"{own_cluster.publish_path(source)}/a"
    corrupt_byte(source / "a", 20_000)
    with pytest.raises(cep.UnavailableError) as raised:
        own_cluster.client.read(url, 0, 100_000)
    assert raised.value.ranges == [("a", 16_384, 16_384, "corrupt")]
    assert own_cluster.client.read(url, 32_768) == content[32_768:]


@pytest.mark.parametrize("fault", ["corruption", "SIGKILL", "SIGSTOP"])
def test_reads_move_to_another_replica(
    own_cluster: LocalCluster, content: bytes, fault: str
) -> None:
    source, version = (
        own_cluster.write_files({"a": content}),
        own_cluster.publish_files({"a": content}),
    )
    own_cluster.client.publish(version, source, own_cluster.get_node_directory(1))
    client = cep.Client(own_cluster.config)
    assert client.read(f"{version}/a") == content
    if fault == "corruption":
        for offset in range(0, len(content), 100_000):
            corrupt_byte(source / "a", offset)
    else:
        own_cluster.send_signal("node-1", signal.Signals[fault])
    for _ in range(3):
        assert client.read(f"{version}/a") == content


def test_cached_location_is_replaced(own_cluster: LocalCluster) -> None:
    version, client = own_cluster.publish_files({"a": b"content"}), own_cluster.client
    assert client.read(f"{version}/a") == b"content"
    client.publish(
        version, own_cluster.write_files({"a": b"content"}), own_cluster.get_node_directory(1)
    )
    own_cluster.send_signal("node-0", signal.SIGKILL)
    assert client.read(f"{version}/a") == b"content"
    pull_count = client.get_statistics().direct_pull_count
    assert client.read(f"{version}/a") == b"content"
    assert client.get_statistics().direct_pull_count == pull_count + 1


def test_concurrent_fallbacks_share_a_request(own_cluster: LocalCluster, content: bytes) -> None:
    version, filesystem = own_cluster.publish_files({"a": content}), own_cluster.create_filesystem()
    url, starts = f"{version}/a", range(0, len(content), 30_000)
    assert filesystem.cat_file(url, 0, 1) == content[:1]
    replica = own_cluster.write_files({"a": content})
    own_cluster.client.publish(version, replica, own_cluster.get_node_directory(1))
    own_cluster.send_signal("node-0", signal.SIGSTOP)

    async def read_all() -> list[bytes]:
        return await asyncio.gather(*(filesystem._cat_file(url, s, s + 40_000) for s in starts))

    assert asyncio.run(read_all()) == [content[start : start + 40_000] for start in starts]
    assert 0 < filesystem.client.get_statistics().scheduled_request_count < len(starts)


def test_scheduler_outage_is_not_an_absent_path(own_cluster: LocalCluster) -> None:
    version = own_cluster.publish_files({"known": b"1", "unknown": b"2"})
    filesystem = own_cluster.create_filesystem()
    assert filesystem.cat_file(f"{version}/known") == b"1"
    own_cluster.send_signal("scheduler-0", signal.SIGKILL)
    assert filesystem.cat_file(f"{version}/known") == b"1"

    url = f"{version}/unknown"
    methods = [
        filesystem.cat_file,
        filesystem.exists,
        filesystem.isfile,
        filesystem.isdir,
        filesystem.find,
    ]
    with ThreadPoolExecutor(len(methods)) as pool:
        futures = [pool.submit(method, url) for method in methods]
    assert [type(future.exception()) for future in futures] == [cep.RetryError] * len(methods)
