"""A thin-provisioned volume, on which writeback can fail. Needs root."""

import os
from pathlib import Path

from harness.downloads import mount_filesystem
from harness.recorder import run_shell

PAGE_BYTES = 4096
MKFS_OPTIONS = {"ext4": "-b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0", "xfs": "-K"}


class ThinVolume:
    """A file system on a loop device over a tmpfs, the pool. While the pool is full, the writeback of new data fails."""

    def __init__(self, directory, filesystem="ext4"):
        pool, self.mount_point = directory / "pool", directory / "scratch"
        self.image, self.filler = pool / "image", pool / "filler"
        mount_filesystem("tmpfs", pool, "-t", "tmpfs", "-o", "size=330m")
        run_shell(f"truncate -s 320M {self.image}; mkfs.{filesystem} -q {MKFS_OPTIONS[filesystem]} {self.image}")
        run_shell(f"fallocate -l 320M {self.image}")
        mount_filesystem(self.image, self.mount_point, "-o", "loop")

    def fill_pool(self, free_size="2M"):
        run_shell(f"fstrim {self.mount_point}")
        run_shell(f"cat /dev/zero > {self.filler} 2> /dev/null || truncate -s -{free_size} {self.filler}")

    def free_pool(self):
        self.filler.unlink()

    def remount(self):
        run_shell(f"umount {self.mount_point}; mount -o loop {self.image} {self.mount_point}")


def count_sync_errors(paths):
    """Call `fsync` on each of `paths`, and return the number of calls that have failed."""
    error_count = 0
    for path in paths:
        with open(path, "rb") as file:
            try:
                os.fsync(file.fileno())
            except OSError:
                error_count += 1
    return error_count


def count_wrong_pages(directory: Path, files: dict[str, bytes]) -> int:
    """Compare the files in `directory` with `files`, a dictionary of names and contents."""
    page_count = 0
    for name, expected in files.items():
        actual = (directory / name).read_bytes()
        page_count += sum(actual[x : x + PAGE_BYTES] != expected[x : x + PAGE_BYTES] for x in range(0, len(expected), PAGE_BYTES))
    return page_count
