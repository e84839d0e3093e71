"""The file system that `cep mount` shows."""

import errno
import mmap
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.file_tree import (
    MIB,
    count_sent_bytes,
    create_content,
    measure_call,
    start_mount,
    start_server,
    unmount,
    write_files,
)
from harness.local_cluster import BINARY, Cluster


def test_the_tree_has_the_published_files(
    mountpoint: Path, version: str, files: dict[str, bytes]
) -> None:
    root = mountpoint / version
    assert version in os.listdir(mountpoint)
    paths = list(root.rglob("*"))
    assert {
        str(path.relative_to(root)): path.read_bytes() for path in paths if path.is_file()
    } == files
    assert len({path.stat().st_ino for path in [root, *paths]}) == len(paths) + 1


def test_absent_names_and_writes_have_their_errors(mountpoint: Path, version: str) -> None:
    for path in ["none@1", "no version", f"{version}/a/x", f"{version}/\udcff"]:
        with pytest.raises(FileNotFoundError):
            (mountpoint / path).stat()
    with pytest.raises(OSError) as error:
        (mountpoint / version / "a.txt").write_bytes(b"")
    assert error.value.errno == errno.EROFS


def test_the_alias_latest_is_refused_and_not_absent(mountpoint: Path, version: str) -> None:
    with pytest.raises(OSError) as error:
        (mountpoint / f"{version.split('@')[0]}@latest" / "a.txt").stat()
    assert error.value.errno == errno.EINVAL
    assert not (mountpoint / "none@latest").exists()


def test_a_version_appears_when_it_is_sealed(
    cluster: Cluster, mountpoint: Path, version: str
) -> None:
    cluster.publish_path("late@1", write_files(cluster, {"a.txt": b"other"}), 0)
    assert not (mountpoint / "late@1").exists() and "late@1" not in os.listdir(mountpoint)
    cluster.run_command("seal", "late@1")
    late_path, other_path = mountpoint / "late@1/a.txt", mountpoint / version / "a.txt"
    assert late_path.read_bytes() == b"other"
    assert late_path.stat().st_mtime != other_path.stat().st_mtime


def test_a_directory_of_several_pages_is_listed(
    mountpoint: Path, many_files_version: str, many_names: list[str]
) -> None:
    with os.scandir(mountpoint / many_files_version / "d") as entries:
        assert [f"d/{entry.name}{'/f' * entry.is_dir()}" for entry in entries] == many_names


@pytest.mark.usefixtures("mountpoint")
@pytest.mark.parametrize("options", [[], ["--page-cache"]])
def test_concurrent_patterns_read_the_right_bytes(
    cluster: Cluster, version: str, files: dict[str, bytes], options: list[str]
) -> None:
    content = files["large"]

    def check_pattern(seed: int) -> None:
        generator = random.Random(seed)
        length = generator.choice([100, 5000, 65536, MIB, 3 * MIB])
        stride = length + generator.choice([0, 0, 70_001, MIB])
        offsets = range(generator.randrange(10 * MIB), len(content) + stride, stride)[:200]
        with open(mountpoint / version / "large", "rb", buffering=0) as file:
            for offset in offsets:
                assert os.pread(file.fileno(), length, offset) == content[offset : offset + length]

    # The file exceeds the cache.
    with (
        start_mount(cluster, "--memory", "128MiB", *options) as mountpoint,
        ThreadPoolExecutor(6) as executor,
    ):
        list(executor.map(check_pattern, range(18)))


@pytest.mark.parametrize("flags", [mmap.MAP_PRIVATE, mmap.MAP_SHARED])
def test_a_file_can_be_mapped(
    mountpoint: Path, version: str, files: dict[str, bytes], flags: int
) -> None:
    if flags == mmap.MAP_SHARED and tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6):
        pytest.skip("needs Linux 6.6")
    with (
        open(mountpoint / version / "large", "rb") as file,
        mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ) as mapping,
    ):
        assert mapping[-3 * MIB :] == files["large"][-3 * MIB :]


def test_readers_share_few_more_bytes_than_they_read(cluster: Cluster, mountpoint: Path) -> None:
    path = (
        mountpoint
        / cluster.create_version(write_files(cluster, {"a": create_content(20 * MIB)}))
        / "a"
    )
    initial_bytes = count_sent_bytes(cluster, 0)
    command = ["dd", f"if={path}", "of=/dev/null", "bs=64k", "skip=100", "count=32", "status=none"]
    for _ in range(2):
        assert not any(process.wait() for process in [subprocess.Popen(command) for _ in range(8)])
    assert 2 * MIB <= count_sent_bytes(cluster, 0) - initial_bytes <= 4 * MIB


@pytest.mark.usefixtures("mountpoint")
@pytest.mark.parametrize("is_unmounted", [False, True])
def test_the_process_ends_cleanly(
    cluster: Cluster, version: str, tmp_path: Path, is_unmounted: bool
) -> None:
    with start_server(cluster.config, "mount", tmp_path) as server:
        if is_unmounted:
            subprocess.run(["fusermount3", "-u", tmp_path], check=True)
            assert server.process.wait(10) == 0
        else:
            with open(tmp_path / version / "a.txt"):
                server.process.terminate()
                assert server.process.wait(10) == 0
            with pytest.raises(OSError, match=os.strerror(errno.ENOTCONN)):
                (tmp_path / version / "a.txt").read_bytes()
    assert not os.listdir(tmp_path)


@pytest.mark.usefixtures("mountpoint")
def test_a_killed_mount_is_replaced_and_never_looks_empty(
    cluster: Cluster, version: str, tmp_path: Path
) -> None:
    path, errors, has_ended = tmp_path / version / "a.txt", set(), threading.Event()

    def collect_errors() -> None:
        while not has_ended.is_set():
            errors.add(getattr(measure_call(path.read_bytes)[0], "errno", None))

    with start_server(cluster.config, "mount", tmp_path) as server:
        server.process.kill()
        server.process.wait()
        command = ["setpriv", "--bounding-set=-sys_admin"] if os.geteuid() == 0 else []
        command += [str(BINARY), "mount", str(tmp_path), "--config", str(cluster.config)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 2 and "fusermount3 -u" in result.stderr
        if os.geteuid() != 0:
            return
        (thread := threading.Thread(target=collect_errors, daemon=True)).start()
        with start_server(cluster.config, "mount", f"{tmp_path}/"):
            assert path.read_bytes() == b"a.txt"
            has_ended.set()
            thread.join()
    assert errors <= {None, errno.ENOTCONN}
    assert not os.listdir(tmp_path)


@pytest.mark.usefixtures("mountpoint", "version")
def test_one_of_concurrent_mounts_gets_the_directory(cluster: Cluster, tmp_path: Path) -> None:
    command = [str(BINARY), "mount", str(tmp_path), "--config", str(cluster.config)]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(4)]
    for process in [x for x in processes if x.stdout and x.stdout.readline()]:
        # Another mount namespace may have a copy of the mount, which the unmount leaves running.
        process.terminate()
        process.wait(60)
        unmount(tmp_path)
    for process in processes:
        process.communicate(timeout=60)
    assert sorted(process.returncode for process in processes) == [0, 2, 2, 2]


def test_bad_arguments_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    for arguments, message in [
        ([tmp_path / "none"], "No such file"),
        ([cluster.directory], "is not empty"),
        ([tmp_path, "--memory", "1MB"], "below the minimum"),
        ([tmp_path, "--page-cache", "--wait-for-holders=1m"], "cannot be used with"),
    ]:
        result = cluster.run_command("mount", *arguments, check=False)
        assert result.returncode == 2 and message in result.stderr


def test_small_files_in_order_are_read_ahead(cluster: Cluster, mountpoint: Path) -> None:
    files = {
        f"{index // 50}/{index:03}": create_content(20_000 + index, index) for index in range(200)
    }
    root = mountpoint / cluster.create_version(write_files(cluster, files))
    initial_bytes, names = count_sent_bytes(cluster, 0), list(files)
    assert all((root / name).read_bytes() == files[name] for name in names[:100])
    deadline = time.monotonic() + 20
    while count_sent_bytes(cluster, 0) - initial_bytes < 115 * 20_000:
        assert time.monotonic() < deadline
    assert all((root / name).read_bytes() == files[name] for name in names[100:])
