"""A second `cep publish` exits with 0 for a file whose bytes never reached the disk.

Trigger: the file is on a thin-provisioned volume (a loop device over a tmpfs) whose pool is full, so writeback
fails. Case `repeated`: the first publisher gets the error, and is run again after space was freed. Case `many`:
`sync -f` takes the error of the file system, and then a directory of 300 files is published.
Expected: `cep publish` fails, and succeeds after the files have been written again.
CONTROL=1 leaves space in the pool.
"""

import contextlib
import ctypes
import os
import sys
import time

from harness.publishing import Cluster, enter_environment
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL

SYNC_FILE_RANGE_WRITE = 2

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
data = generate_bytes(40 * MIB + 1)


def is_on_disk(path):
    with open(path, "rb") as file, contextlib.suppress(OSError):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read() == data
    return False


is_failed = False
for name, empty_file_count in (("repeated", 0), ("many", 300)):
    pool, mount_point = cluster.directory / f"{name}-pool", cluster.directory / name
    image, filler = pool / "image", pool / "filler"
    run_shell(f"mkdir {pool} {mount_point}; mount -t tmpfs -o size=330m tmpfs {pool}; truncate -s 320M {image}")
    run_shell(f"mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 {image}")
    run_shell(f"fallocate -l 320M {image}; mount -o loop {image} {mount_point}")
    publish = ["publish", f"{name}@v1", mount_point / "run", "--node", cluster.directory / "holder"]
    try:
        # A failed write of metadata would make the file system read-only.
        for file_name in ["a", *range(empty_file_count)]:
            cluster.write_file(f"{name}/run/{file_name}", b"")
        run_shell(f"sync -f {mount_point}; fstrim {mount_point}")
        if not IS_CONTROL:
            run_shell(f"cat /dev/zero > {filler} 2> /dev/null || truncate -s -4M {filler}")
        path = cluster.write_file(f"{name}/run/a", data)
        if empty_file_count:
            with open(path, "rb") as file:
                ctypes.CDLL(None).sync_file_range(file.fileno(), 0, 0, SYNC_FILE_RANGE_WRITE)
            time.sleep(1)
            filler.unlink(missing_ok=True)
            run_shell(f"sync -f {mount_point} || true")
        else:
            assert cluster.run_logged(*publish)[0] == (0 if IS_CONTROL else 1), "unexpected result of the first sync"
        filler.unlink(missing_ok=True)
        status = cluster.run_logged(*publish)[0]
        assert is_on_disk(path) == IS_CONTROL, "the disk has unexpected content"
        is_failed |= (status == 0) != IS_CONTROL
        path.write_bytes(data)
        is_failed |= cluster.run_logged(*publish)[0] != 0
    finally:
        run_shell(f"umount -l {mount_point} {pool}")
sys.exit(int(is_failed))
