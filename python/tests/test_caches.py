"""fsspec's caches above the filesystem return whole files of the right version, or raise."""

import errno
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest
from local_cluster import LocalCluster, start_cluster

import cep


def test_threads_share_a_block_cache(cluster: LocalCluster, tmp_path: Path) -> None:
    """zarr-python 2 takes the `KeyError` for a lost entry of the cache for an absent chunk."""
    files = {str(index): bytes([index + 1]) * 100 for index in range(60)}
    version = cluster.publish_files(files)
    cache = fsspec.filesystem("blockcache", target_protocol="cep", cache_storage=str(tmp_path))
    names, interval = [name for name in files for _ in range(2)], sys.getswitchinterval()

    def read_file(name: str) -> bytes:
        with cache.open(f"{version}/{name}") as file:
            return file.read()

    sys.setswitchinterval(1e-5)
    try:
        with ThreadPoolExecutor(8) as pool:
            assert list(pool.map(read_file, names)) == [files[name] for name in names]
    finally:
        sys.setswitchinterval(interval)


def test_block_cache_refuses_blocks_of_other_content(tmp_path: Path) -> None:
    def read_byte(value: int, offset: int) -> bytes:
        with start_cluster(tmp_path / str(value), node_count=1) as cluster:
            version = cluster.publish_files({"a": bytes([value]) * 200_000})
            storage = {"cache_storage": str(tmp_path / "cache")}
            cache = fsspec.filesystem("blockcache", fs=cluster.create_filesystem(), **storage)
            with cache.open(f"{version}/a") as file:
                file.seek(offset)
                return file.read(1)

    assert read_byte(1, 0) == b"\1"
    with pytest.raises(cep.InvalidRequestError, match="blocks of other content"):
        read_byte(2, 100_000)


def test_failed_copy_leaves_no_part_of_a_small_file(
    url: str, filesystem: cep.CepFileSystem, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The caches of older releases of fsspec take any file at that path for a complete one."""
    write_bytes = Path.write_bytes

    def write_to_full_disk(path: Path, content: bytes) -> None:
        write_bytes(path, content[:10])
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (tmp_path / "earlier").write_bytes(b"earlier")
    monkeypatch.setattr(Path, "write_bytes", write_to_full_disk)
    for name in ("earlier", "new"):
        with pytest.raises(OSError, match="No space"):
            filesystem.get_file(url, str(tmp_path / name))
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"earlier"]


@pytest.mark.parametrize("mode", [0o600, 0o777])
def test_copy_of_a_small_file_keeps_the_mode_of_its_destination(
    url: str, filesystem: cep.CepFileSystem, tmp_path: Path, mode: int
) -> None:
    path = tmp_path / "earlier"
    path.write_bytes(b"earlier")
    path.chmod(mode)
    filesystem.get_file(url, str(path))
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (filesystem.cat_file(url), mode)
