"""What follows a failed read. The failures are injected, so no test waits for a real report."""

import errno
import json
import signal
import weakref
from collections.abc import Sequence
from pathlib import Path
from unittest.mock import MagicMock, Mock

import fsspec
import h5py
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster

import cep
from cep._monitor import _is_needed
from cep._storage import ClusterStorage, Read


@pytest.mark.parametrize(
    "cache_type", ["cep", "mmap", "bytes", "readahead", "first", "blockcache", "blockcache::"]
)
def test_read_after_a_failure_returns_the_content(
    filesystem: cep.CepFileSystem, url: str, content: bytes, tmp_path: Path, cache_type: str
) -> None:
    if cache_type == "blockcache::":
        cached = fsspec.filesystem("blockcache", fs=filesystem, cache_storage=str(tmp_path))
        file = cached.open(url, block_size=4096)
    else:
        file = filesystem.open(url, block_size=4096, cache_type=cache_type)
    binding, failing_binding = filesystem.client.binding, Mock()
    failing_binding.read_all = failing_binding.read_many = failing_binding.try_read = Mock(
        side_effect=cep.RetryError("no leader")
    )
    for offset in (100_000, 500_000, 60_000, 0):
        filesystem.client.binding = failing_binding
        file.seek(offset)
        with pytest.raises(cep.RetryError):
            file.read(8)
        filesystem.client.binding = binding
        assert file.read(8) == content[offset : offset + 8]
    file.close()


@pytest.mark.parametrize("shards", [None, (1, 100)], ids=["chunk", "shard_index"])
def test_failed_prefetch_is_repeated(
    cluster: LocalCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    shards: tuple[int, int] | None,
) -> None:
    original = xr.Dataset({"a": (("time", "x"), np.arange(200.0).reshape(2, 100))})
    encoding = {"a": {"chunks": (1, 100), "shards": shards}}
    original.to_zarr(tmp_path, mode="w", consolidated=False, encoding=encoding)
    read_many, failed_urls = ClusterStorage.read_many, []

    async def fail_once(storage: ClusterStorage, reads: Sequence[Read]) -> list[bytes | None]:
        if reads[0].url.endswith("a/c/1/0") and not failed_urls:
            failed_urls.append(reads[0].url)
            raise cep.UnavailableError("the holder is down")
        return await read_many(storage, reads)

    monkeypatch.setattr(ClusterStorage, "read_many", fail_once)
    with cep.DatasetReader(cluster.publish_path(tmp_path)) as reader:
        blocks = reader.iter_blocks("a", "time", 1)
        first_block = next(blocks)
        # This read follows the prefetch on the same event loop.
        reader.read(isel={"time": 0})
        assert failed_urls
        xr.testing.assert_equal(xr.concat([first_block, *blocks], "time"), original)


def test_interrupt_within_a_finalizer_of_h5py_is_raised(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt_finalizer(*arguments: object) -> None:
        weakref.finalize(set(), signal.default_int_handler, signal.SIGINT, None)

    xr.Dataset({"a": ("x", np.ones(9))}).to_netcdf(tmp_path / "a", encoding={"a": {"zlib": True}})
    url = f"{cluster.publish_path(tmp_path)}/a"
    monkeypatch.setattr(h5py.Dataset, "read_direct", interrupt_finalizer)
    with pytest.raises(KeyboardInterrupt):
        cep.read_dataset(url)


def test_get_needs_no_file_locks(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, content: bytes
) -> None:
    version, filesystem = cluster.publish_files({"a": content * 2}), cluster.create_filesystem()
    filesystem.client.binding = Mock(wraps=filesystem.client.binding)
    filesystem.client.binding.download.side_effect = cep.CepError("cannot lock")
    for name in ("fcntl.flock", "fcntl.lockf"):
        monkeypatch.setattr(name, Mock(side_effect=OSError(errno.ENOSYS, "no locks")))
    filesystem.get(f"{version}/a", str(tmp_path / "a"))
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [content * 2]


@pytest.mark.parametrize("shards", [None, (200,)])
def test_monitor_tells_selected_zarr_chunks_from_others(
    cluster: LocalCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    shards: tuple[int] | None,
) -> None:
    encoding = {"a": {"chunks": (100,), "shards": shards}}
    dataset = xr.Dataset({"a": ("x", np.arange(400.0))})
    dataset.to_zarr(tmp_path / "store", group="g", consolidated=False, encoding=encoding)
    version = cluster.publish_path(tmp_path)
    monkeypatch.setattr("cep.dataset.monitor_availability", monitor := MagicMock())
    with cep.DatasetReader(f"cep://{version}/store/", group="/g") as reader:
        list(reader.iter_blocks("a", "x", 100, isel={"x": slice(100)}))
    for name, expected in (("a/c/0", True), ("a/c/1", False), ("unknown", True)):
        groups = [{"files": [f"store/g/{name}"], "patterns": [[0, 1]]}]
        report = json.dumps({"groups": groups, "complete": True})
        storage = ClusterStorage(cluster.client)
        assert _is_needed(storage, version, report, *monitor.call_args.args[1:]) == expected
