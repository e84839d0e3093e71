"""A node with a full data disk must stay drainable when a version whose other files are inherited is removed.

Trigger: the disk of node `a` is full. `ocean@v1` is removed, and `ocean@v2` inherits all but one of its files on `a`.
Expected: `cep drain a` exits with 0, as it does on that full disk without the removal.
CONTROL=1 keeps `ocean@v1`.
"""

import atexit
import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster


def fill_disk(disk: Path) -> None:
    for index, length in enumerate([MIB] * 64 + [4096] * 512):
        with contextlib.suppress(OSError), open(disk / f"filler-{index}", "wb", buffering=0) as file:
            file.write(bytes(length))
            os.fsync(file.fileno())
    assert os.statvfs(disk).f_bavail == 0, "the disk is not full"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("b", scheduler_count=1)
    disk, source = cluster.directory / "a", cluster.directory / "source"
    run_shell(f"mkdir {disk}; truncate -s 64M {disk}.image; mkfs.ext4 -q -m 0 -b 4096 {disk}.image")
    run_shell(f"mount -o loop {disk}.image {disk}")
    atexit.register(subprocess.run, ["umount", "--lazy", disk])
    cluster.add_holder("a")
    source.mkdir()
    for name in ("old.bin", "kept.bin"):
        (source / name).write_bytes(generate_bytes(MIB, name))
    cluster.publish_path("ocean@v1", source, "a")
    cluster.run_command("seal", "ocean@v1")
    cluster.run_command("publish", "ocean@v2", "--parent=ocean@v1", "--remove=old.bin")
    cluster.run_command("seal", "ocean@v2")
    fill_disk(disk)
    if not IS_CONTROL:
        cluster.run_command("rm", "ocean@v1")
    status, summary = cluster.run_json("drain", "a")
    if status != 0:
        yield f"`cep drain` exits with {status}: {summary['error']}"


run_reproduction(find_violations)
