"""Pickling, `fork`, dask with processes, and interruption."""

import asyncio
import multiprocessing
import pickle
import re
import shutil
import signal
import socket
import subprocess
import sys
import textwrap
from collections.abc import Callable
from pathlib import Path

import distributed
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster

import cep


def run_in_forked_processes(function: Callable[[int], None]) -> None:
    """Calls `function` in 4 processes, and fails if it raises an exception or hangs."""
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=function, args=(index,), daemon=True) for index in range(4)]
    for process in processes:
        process.start()
    for process in processes:
        process.join(120)
    assert [process.exitcode for process in processes] == [0] * 4


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_objects_work_after_fork(cluster: LocalCluster, url: str, content: bytes) -> None:
    filesystem, version = cluster.create_filesystem(), cluster.create_version_name()
    file, source = filesystem.open(url), cluster.write_files({"part": b"12"}) / "part"

    def read_and_publish(index: int) -> None:
        start = index * 500_000
        expected = content[start : start + 100]
        assert filesystem.cat_file(url, start, start + 100) == expected
        assert filesystem.cat_ranges([url], [start], [start + 100]) == [expected]
        file.seek(start)
        assert file.read(100) == expected
        node_directory = cluster.get_node_directory(0)
        filesystem.client.publish(version, source, node_directory, file_name=str(index))

    read_and_publish(4)
    run_in_forked_processes(read_and_publish)
    read_and_publish(5)
    assert filesystem.client.seal(version).file_count == 6


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_client_uses_current_addresses(cluster: LocalCluster, tmp_path: Path) -> None:
    config, text = tmp_path / "reader.toml", cluster.config.read_text()

    def list_versions(_index: int) -> None:
        client.list_versions()

    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        old_address = f"127.0.0.1:{refusing.getsockname()[1]}"
        config.write_text(re.sub(r"127(\.\d+){3}:\d+", old_address, text))
        client = cep.Client(config)
        config.write_text(text)
        run_in_forked_processes(list_versions)


def test_pickles_keep_their_configuration(
    url: str, content: bytes, monkeypatch: pytest.MonkeyPatch
) -> None:
    filesystem = cep.CepFileSystem()
    file = filesystem.open(url)
    file.seek(10)
    pickled = pickle.dumps((filesystem, file, filesystem.client))
    monkeypatch.delenv("CEP_CONFIG")
    cep.CepFileSystem.clear_instance_cache()
    filesystem, file, client = pickle.loads(pickled)
    assert filesystem.cat_file(url, 10, 15) == file.read(5) == client.read(url, 10, 15)
    assert client.read(url, 10, 15) == content[10:15]


def test_unpickled_objects_find_a_configuration_of_their_cluster(
    cluster: LocalCluster, own_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    url = f"{own_cluster.publish_files({'a': b'content'})}/a"
    config = Path(shutil.copy(own_cluster.config, own_cluster.directory / "client.toml"))
    filesystem = cep.CepFileSystem(config)
    pickled = pickle.dumps((filesystem, filesystem.open(url), filesystem.client))
    config.unlink()

    # A dask scheduler passes the objects on without any configuration.
    monkeypatch.delenv("CEP_CONFIG")
    filesystem, file, client = pickle.loads(pickle.dumps(pickle.loads(pickled)))
    assert pickle.loads(pickled)[0] is filesystem
    with pytest.raises(cep.InvalidRequestError, match="client.toml.*set CEP_CONFIG"):
        file.read()
    monkeypatch.setenv("CEP_CONFIG", str(cluster.config))
    with pytest.raises(cep.InvalidRequestError, match="belongs to another cluster"):
        client.read(url)

    shutil.copy(cluster.config, config)
    monkeypatch.setenv("CEP_CONFIG", str(own_cluster.config))
    assert filesystem.cat_file(url) == file.read() == client.read(url) == b"content"


@pytest.mark.parametrize(("name", "engine"), [("data.zarr", "zarr"), ("data.nc", "h5netcdf")])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_dask_computes_in_processes(cluster: LocalCluster, name: str, engine: str) -> None:
    original = xr.Dataset({"t": (("y", "x"), np.arange(4000.0).reshape(40, 100))})
    directory = cluster.write_files({"empty": b""})
    if engine == "zarr":
        original.chunk(y=10).to_zarr(directory / name)
    else:
        original.to_netcdf(directory / name, engine=engine)
    url = f"cep://{cluster.publish_path(directory)}/{name}"
    with xr.open_dataset(url, engine=engine, chunks={"y": 10}) as dataset:
        result = dataset.t.sum("x").compute(scheduler="processes", num_workers=2)
    xr.testing.assert_equal(result, original.t.sum("x"))


def test_keyboard_interrupt_ends_a_blocked_read(own_cluster: LocalCluster) -> None:
    version = own_cluster.publish_files({"a": b"1"})
    own_cluster.send_signal("node-0", signal.SIGSTOP)
    # The timer's thread can send the signal only if the read has released the GIL.
    script = textwrap.dedent(f"""
        import os, signal, threading, cep
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = cep.Client({str(own_cluster.config)!r})
        client.stat("{version}/a")
        threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
        try:
            client.read("{version}/a")
        except KeyboardInterrupt as interrupt:
            print(interrupt.__context__, client.stat("{version}/a").size)
    """)
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, check=False)
    assert (result.returncode, result.stdout) == (0, b"None 1\n"), result.stderr


@pytest.mark.parametrize(
    "call", ["cep.read_dataset(url)", "cep.CepFileSystem().cat_ranges([url], 0, 1)"]
)
def test_reads_work_after_a_failed_thread_start(cluster: LocalCluster, call: str) -> None:
    content = xr.Dataset({"a": ("x", np.ones(9))}).to_netcdf(engine="scipy")
    script = textwrap.dedent(f"""
        import cep, pytest
        from unittest.mock import patch
        url = "{cluster.publish_files({"a.nc": bytes(content)})}/a.nc"
        with patch("threading.Thread.start", side_effect=RuntimeError("thread limit")):
            for _ in range(2):
                with pytest.raises(Exception, match="thread limit"):
                    {call}
        {call}
    """)
    subprocess.run([sys.executable, "-c", script], check=True, timeout=90)


def test_cancelling_a_task_leaves_other_reads_intact(own_cluster: LocalCluster) -> None:
    blocked, other = (own_cluster.publish_files({"a": b"1"}, [node]) for node in (0, 1))
    own_cluster.send_signal("node-0", signal.SIGSTOP)
    filesystem = cep.CepFileSystem(own_cluster.config, asynchronous=True)

    async def cancel_and_read() -> bytes:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(filesystem._cat_file(f"{blocked}/a"), 0.5)
        return await filesystem._cat_file(f"{other}/a")

    assert asyncio.run(cancel_and_read()) == b"1"


def count_transferred_bytes() -> int:
    clients = {filesystem.client for filesystem in cep.CepFileSystem._cache.values()}
    statistics = [client.get_statistics() for client in clients]
    return sum(item.direct_wire_bytes + item.scheduled_bytes for item in statistics)


def test_distributed_workers_transfer_only_their_chunks(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    """The workers cannot see the client's configuration file, and use their own."""
    original = xr.Dataset({"t": (("y", "x"), np.arange(1e6).reshape(1000, 1000))})
    original.to_netcdf(tmp_path / "a.nc", encoding={"t": {"chunksizes": (250, 250)}})
    url = f"cep://{cluster.publish_path(tmp_path)}/a.nc"
    config = Path(shutil.copy(cluster.config, tmp_path / "client.toml"))
    options = {"engine": "h5netcdf", "chunks": {}, "storage_options": {"config": str(config)}}
    with (
        distributed.Client(n_workers=3, host="127.0.0.1", dashboard_address=None) as client,
        xr.open_dataset(url, **options) as dataset,
    ):
        config.unlink()
        xr.testing.assert_equal(dataset.compute(), original)
        byte_count = sum(client.run(count_transferred_bytes).values())
    assert original.t.nbytes <= byte_count <= 1.3 * original.t.nbytes
