"""The fsspec filesystem, compared with Python slices of the published content."""

import asyncio
import errno
import io
import os
import pickle
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import fsspec
import pytest
import xarray as xr
from fsspec.implementations.reference import LazyReferenceMapper
from local_cluster import LocalCluster, run_command

import cep


@pytest.fixture(scope="module")
def tree(cluster: LocalCluster) -> str:
    names = ["a.nc", "d/b.nc", "d/c.txt", "d/e/f.nc", "d-1"]
    return cluster.publish_files({name: name.encode() for name in names})


def test_protocol_is_registered(cluster: LocalCluster, url: str, content: bytes) -> None:
    assert isinstance(fsspec.filesystem("cep", config=cluster.config), cep.CepFileSystem)
    with fsspec.open(url) as file:
        assert file.read() == content


@pytest.mark.parametrize(
    ("start", "end"),
    [
        *[(10, 20), (None, 5), (0, 1), (-7, None), (5, 5), (2_999_999, 4_000_000)],
        *[(None, None), (9, 3), (-9, -2), (None, 0), (-(10**30), 10**30), (4_000_000, None)],
    ],
)
def test_cat_file_equals_a_slice(
    filesystem: cep.CepFileSystem, url: str, content: bytes, start: int | None, end: int | None
) -> None:
    assert filesystem.cat_file(url, start, end) == content[start:end]
    assert asyncio.run(filesystem._cat_file(url, start, end)) == content[start:end]


def test_cat_ranges_keeps_the_request_order(
    filesystem: cep.CepFileSystem, url: str, content: bytes
) -> None:
    results = filesystem.cat_ranges([url] * 4, [900, 0, 100, 900], [1000, 500, 200, 1000])
    assert results == [content[900:1000], content[:500], content[100:200], content[900:1000]]
    assert filesystem.client.get_statistics().direct_pull_count == 1


@pytest.mark.parametrize("count", [1024, 1025, 70_000])
def test_cat_ranges_has_no_vector_limit(
    filesystem: cep.CepFileSystem, url: str, content: bytes, count: int
) -> None:
    starts = range(0, 40 * count, 40)
    results = filesystem.cat_ranges([url] * count, starts, [start + 7 for start in starts])
    assert results == [content[start : start + 7] for start in starts]


def test_cat_ranges_reports_each_error_at_its_index(
    filesystem: cep.CepFileSystem, url: str, tree: str, content: bytes
) -> None:
    paths = [f"{tree}/d/b.nc", f"{tree}/absent", url, "absent@v1/a", f"{tree}/d"]
    results = filesystem.cat_ranges(paths, 0, 4)
    assert (results[0], results[2]) == (b"d/b.", content[:4])
    error_types = {
        1: cep.PathNotFoundError,
        3: cep.VersionNotFoundError,
        4: cep.PathIsDirectoryError,
    }
    for index, error_type in error_types.items():
        # Beside zarr-python 2, an error has a subclass of the same name that is an `OSError`.
        assert isinstance(results[index], error_type)
        assert type(results[index]).__name__ == error_type.__name__
    with pytest.raises(FileNotFoundError):
        filesystem.cat_ranges(paths[:3], 0, 4, on_error="raise")


def test_concurrent_reads_are_merged(cluster: LocalCluster, url: str, content: bytes) -> None:
    filesystem = cep.CepFileSystem(asynchronous=True, skip_instance_cache=True)
    starts = range(0, 500_000, 1000)

    async def read_all() -> list[bytes]:
        await filesystem._info(url)
        return await asyncio.gather(*(filesystem._cat_file(url, s, s + 100) for s in starts))

    assert asyncio.run(read_all()) == [content[start : start + 100] for start in starts]
    assert filesystem.client.get_statistics().direct_pull_count < len(starts)


@pytest.mark.parametrize("options", [{}, {"block_size": 1000}, {"cache_type": "readahead"}])
def test_file_equals_a_buffer(
    filesystem: cep.CepFileSystem, url: str, content: bytes, options: dict[str, object]
) -> None:
    generator, expected = random.Random(3), io.BytesIO(content)
    with filesystem.open(url, **options) as file:
        for _ in range(300):
            offset = generator.choice([0, 65_536, len(content)]) + generator.randrange(600)
            offset = max(0, offset - generator.randrange(600))
            length = generator.choice([0, 1, 499, 5000, 200_000])
            assert file.seek(offset) == expected.seek(offset)
            assert file.read(length) == expected.read(length)


def test_small_reads_share_small_blocks(filesystem: cep.CepFileSystem, url: str) -> None:
    with filesystem.open(url) as file:
        for offset in [0, 2_500_000, 100, 2_500_100]:
            file.seek(offset)
            file.read(8)
    statistics = filesystem.client.get_statistics()
    assert statistics.direct_pull_count == 2
    assert statistics.direct_wire_bytes < 140_000


@pytest.mark.parametrize("max_block_count", [1, 3, 64])
def test_sequential_reads_read_ahead(
    filesystem: cep.CepFileSystem, url: str, content: bytes, max_block_count: int
) -> None:
    with filesystem.open(url, cache_options={"maxblocks": max_block_count}) as file:
        assert b"".join(iter(lambda: file.read(1001), b"")) == content
    with pytest.raises(ValueError, match="closed"):
        file.read(1)
    block_count = len(content) // file.blocksize
    if max_block_count > 1:
        assert filesystem.client.get_statistics().direct_pull_count < block_count / 2


def test_lists_and_globs(filesystem: cep.CepFileSystem, tree: str) -> None:
    assert tree in filesystem.ls("", detail=False)
    assert filesystem.ls(f"cep://{tree}/d/") == [
        {"name": f"{tree}/d/b.nc", "type": "file", "size": 6},
        {"name": f"{tree}/d/c.txt", "type": "file", "size": 7},
        {"name": f"{tree}/d/e", "type": "directory", "size": 0},
    ]
    assert filesystem.ls(f"{tree}/a.nc") == [filesystem.info(f"{tree}/a.nc")]
    expected = [f"{tree}/{name}" for name in ["a.nc", "d/b.nc", "d/e/f.nc"]]
    assert filesystem.glob(f"cep://{tree}/**/*.nc") == expected
    assert filesystem.du(tree) == 28
    assert filesystem.isdir(tree) and filesystem.isfile(f"{tree}/d-1")
    assert filesystem.cat(f"{tree}/d/*.txt") == {f"{tree}/d/c.txt": b"d/c.txt"}


@pytest.mark.parametrize("path", ["{}/absent", "{}/a.nc/b", "{}/../a.nc", "absent@v1", "invalid"])
def test_absent_paths(filesystem: cep.CepFileSystem, tree: str, path: str) -> None:
    path = path.format(tree)
    assert not filesystem.exists(path)
    assert filesystem.find(path) == []
    for method in (filesystem.info, filesystem.ls):
        with pytest.raises(FileNotFoundError):
            method(path)
    with pytest.raises(FileNotFoundError if tree in path else cep.InvalidRequestError):
        filesystem.open(path)


@pytest.mark.parametrize("cache", [None, "simplecache", "filecache", "blockcache"])
def test_a_removed_version_is_not_an_absent_chunk(cluster: LocalCluster, cache: str | None) -> None:
    version, filesystem = cluster.publish_files({"chunk": b"1"}), cluster.create_filesystem()
    run_command("rm", version)
    filesystem = fsspec.filesystem(cache, fs=filesystem) if cache else filesystem
    for method in (filesystem.cat_file, filesystem.cat, filesystem.open):
        with pytest.raises(cep.VersionNotFoundError) as raised:
            method(f"{version}/chunk")
        assert not isinstance(raised.value, FileNotFoundError)


def test_isdir_does_not_raise_for_a_concurrent_removal(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    version, stat_path = cluster.publish_files({"a.nc": b"1"}), cep.CepFileSystem._stat_path_async
    is_removed = False

    async def remove_after_stat(filesystem: cep.CepFileSystem, path: str, **options: Any) -> Any:  # noqa: ANN401
        nonlocal is_removed
        info = await stat_path(filesystem, path, **options)
        if not is_removed:
            is_removed = True
            run_command("rm", version)
        return info

    monkeypatch.setattr(cep.CepFileSystem, "_stat_path_async", remove_after_stat)
    assert cluster.create_filesystem().isdir(version)
    assert is_removed


def test_a_missing_configuration_is_not_an_absent_path(
    cluster: LocalCluster, tree: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = shutil.copy(cluster.config, tmp_path / "reader.toml")
    pickled = pickle.dumps(cep.CepFileSystem(config))
    config.unlink()
    monkeypatch.delenv("CEP_CONFIG")
    filesystem = pickle.loads(pickled)
    for name in ("exists", "isfile", "isdir", "info", "ls", "glob", "find", "open"):
        with pytest.raises(cep.InvalidRequestError, match="has no configuration"):
            getattr(filesystem, name)(f"{tree}/a.nc")


def test_an_unpickled_filesystem_equals_its_original(
    filesystem: cep.CepFileSystem, own_cluster: LocalCluster
) -> None:
    copy = pickle.loads(pickle.dumps(filesystem))
    assert {filesystem} == {copy} == {pickle.loads(pickle.dumps(copy))}
    assert copy != own_cluster.create_filesystem()
    assert copy != cep.CepFileSystem(filesystem.client.config, stall_timeout=5)


def test_an_unpickled_filesystem_has_a_json_form(filesystem: cep.CepFileSystem, tree: str) -> None:
    text = pickle.loads(pickle.dumps(filesystem)).to_json()
    assert fsspec.AbstractFileSystem.from_json(text).cat_file(f"{tree}/a.nc") == b"a.nc"


def test_configuration_may_be_a_pipe(cluster: LocalCluster, tree: str) -> None:
    reader, writer = os.pipe()
    with open(reader), open(writer, "wb") as file:
        file.write(cluster.config.read_bytes())
        file.close()
        assert cep.CepFileSystem(f"/dev/fd/{reader}").cat_file(f"{tree}/a.nc") == b"a.nc"


def test_a_replaced_configuration_is_read_again(
    cluster: LocalCluster, own_cluster: LocalCluster, tmp_path: Path
) -> None:
    for value, member in enumerate([cluster, own_cluster]):
        source = member.write_files({"a": bytes([value])})
        member.client.publish("replaced@v1", source, member.get_node_directory(0))
        member.client.seal("replaced@v1")
        config = shutil.copy(member.config, tmp_path / "reader.toml")
        assert cep.read_array("replaced@v1/a", 0, "u1", 1, 0, config=config) == value
        assert cep.CepFileSystem(config) is cep.CepFileSystem(config)


def test_cat_omits_only_absent_files(cluster: LocalCluster, filesystem: cep.CepFileSystem) -> None:
    url = f"{cluster.publish_files({'a': b'1'})}/a"
    assert filesystem.cat([url, f"{url}bsent"], on_error="omit") == {url: b"1"}
    with pytest.raises(cep.VersionNotFoundError):
        filesystem.cat([url, "absent@v1/a"], on_error="omit")


def test_parquet_references_of_a_removed_version_are_not_absent(cluster: LocalCluster) -> None:
    metadata = b'{"record_size": 9, "metadata": {"v/.zarray": {"shape": [4], "chunks": [2]}}}'
    version = cluster.publish_files({".zmetadata": metadata, "v/refs.0.parq": b"unread"})
    references = LazyReferenceMapper(version, cluster.create_filesystem())
    assert "v/.zarray" in references
    run_command("rm", version)
    with pytest.raises(cep.VersionRemovedError):
        references["v/0"]


def test_ukey_depends_on_the_content(cluster: LocalCluster, own_cluster: LocalCluster) -> None:
    keys = set()
    for item, content in ((cluster, b"test"), (own_cluster, b"real")):
        item.client.publish("key@v1", item.write_files({"a": content}), item.get_node_directory(0))
        item.client.seal("key@v1")
        keys |= {item.create_filesystem().ukey("key@v1/a") for _ in range(2)}
    assert len(keys) == 2


def test_gets_a_large_file_without_leaving_state(cluster: LocalCluster, tmp_path: Path) -> None:
    content = random.Random(4).randbytes(9 << 20)
    url = f"{cluster.publish_files({'large': content})}/large"
    filesystem, buffer = cluster.create_filesystem(), io.BytesIO()
    (tmp_path / "output").write_bytes(b"old")
    filesystem.get(url, str(tmp_path / "output"))
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"output": content}
    filesystem.get_file(url, buffer)
    assert buffer.getvalue() == content

    (tmp_path / "link").symlink_to("target")
    filesystem.get(url, str(tmp_path / "link"))
    assert (tmp_path / "target").read_bytes() == content
    os.mkfifo(tmp_path / "fifo")
    with ThreadPoolExecutor() as pool:
        pool.submit(filesystem.get, url, str(tmp_path / "fifo"))
        assert (tmp_path / "fifo").read_bytes() == content


def test_is_read_only(filesystem: cep.CepFileSystem, url: str) -> None:
    for modify in (
        lambda: filesystem.open(url, "wb"),
        lambda: filesystem.pipe(url, b"1"),
        lambda: filesystem.rm(url),
        lambda: filesystem.rmdir(url),
        lambda: filesystem.mkdir(f"{url}-directory"),
        lambda: filesystem.copy(url, f"{url}-copy"),
    ):
        with pytest.raises(OSError, match="read-only") as raised:
            modify()
        assert raised.value.errno == errno.EROFS


def test_zarr_2_sees_an_os_error_only_for_an_absent_chunk(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("zarr.__version__", "2.18.7")
    version, filesystem = cluster.publish_files({"chunk": b"1"}), cluster.create_filesystem()
    for wrapper in (
        filesystem,
        *(
            fsspec.filesystem(name, fs=filesystem)
            for name in ("simplecache", "filecache", "blockcache")
        ),
    ):
        assert wrapper.get_mapper(version).getitems(["absent", "chunk"], "omit") == {"chunk": b"1"}
        with pytest.raises(RuntimeError, match="absent@v1"):
            wrapper.get_mapper("absent@v1").getitems(["chunk"], "omit")
        with pytest.raises(RuntimeError, match="absent@v1"):
            raise wrapper.get_mapper("absent@v1").getitems(["chunk"], "return")["chunk"]

    file = cluster.create_filesystem().open(f"{version}/chunk")
    monkeypatch.setattr(file.cache, "try_fetch", Mock(side_effect=cep.RetryError("no leader")))
    with pytest.raises(RuntimeError, match="no leader"):
        file.read()
    run_command("rm", version)
    for name in ("cat_file", "exists", "info", "ls", "open"):
        with pytest.raises(RuntimeError, match="was removed"):
            getattr(cluster.create_filesystem(), name)(f"{version}/chunk")


@pytest.mark.parametrize("mode", ["w", "w-", "a"])
def test_zarr_write_says_that_cep_is_read_only(tree: str, mode: str) -> None:
    for version in (tree, "result@v1"):
        with pytest.raises((KeyError, OSError, RuntimeError)) as raised:
            xr.Dataset({"v": ("x", [1])}).to_zarr(f"cep://{version}/result.zarr", mode=mode)
        # zarr-python 2 raises a `KeyError` from it.
        is_wrapped = isinstance(raised.value, KeyError)
        assert "read-only" in str(raised.value.__cause__ if is_wrapped else raised.value)


def test_modification_time_depends_on_the_digest(
    cluster: LocalCluster, filesystem: cep.CepFileSystem
) -> None:
    versions = [cluster.publish_files({"a": content}) for content in (b"1", b"1", b"2")]
    times = [filesystem.modified(f"cep://{version}/a") for version in versions]
    assert times[0] == times[1] != times[2]
    assert 2000 <= times[0].year <= 2009
    with pytest.raises(FileNotFoundError):
        filesystem.modified(f"{versions[0]}/absent")


def test_duckdb(cluster: LocalCluster, filesystem: cep.CepFileSystem, tmp_path: Path) -> None:
    duckdb = pytest.importorskip("duckdb")
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.sql(f"COPY (SELECT range AS x FROM range(1000)) TO '{tmp_path}/a.parquet'")
    connection.register_filesystem(filesystem)
    query = f"SELECT sum(x) FROM 'cep://{cluster.publish_path(tmp_path)}/*.parquet'"
    assert connection.sql(query).fetchall() == [(499_500,)]


def test_failure_in_one_version_cancels_the_reads_of_the_others(
    filesystem: cep.CepFileSystem, monkeypatch: pytest.MonkeyPatch
) -> None:
    cancelled = threading.Event()

    async def wait_or_fail(version: str) -> None:
        if version == "failing@v1":
            raise cep.RetryError("no leader")
        try:
            await asyncio.Event().wait()
        finally:
            cancelled.set()

    monkeypatch.setattr(filesystem, "_refuse_alias", wait_or_fail)
    with pytest.raises(cep.RetryError):
        filesystem.cat_ranges(["waiting@v1/a", "failing@v1/a"], 0, 1, on_error="raise")
    assert cancelled.wait(60)
