"""A writable FUSE view of a directory. While a file exists, all large reads together are limited to the bytes per second in it."""

import atexit
import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from fuse import FUSE

from harness.recorder import wait_until
from harness.shared_filesystem import Passthrough

MIN_LIMITED_BYTES = 4096


class RateLimitedFilesystem(Passthrough):
    def __init__(self, root: str, rate_path: Path) -> None:
        super().__init__(root)
        self.rate_path, self.read_lock = rate_path, threading.Lock()

    def read(self, path: str, length: int, offset: int, handle: int) -> bytes:
        data = os.pread(handle, length, offset)
        if len(data) >= MIN_LIMITED_BYTES:
            with suppress(FileNotFoundError):
                delay_s = len(data) / float(self.rate_path.read_text())
                with self.read_lock:
                    time.sleep(delay_s)
        return data


def mount_slow_filesystem(directory: Path) -> tuple[Path, Path]:
    """Mount a new file system in `directory`. Return its mount point, and the path of the file with its rate."""
    source, mount_point, rate_path = directory / "disk-source", directory / "disk", directory / "disk-rate"
    source.mkdir()
    mount_point.mkdir()
    subprocess.Popen([sys.executable, "-B", __file__, source, mount_point, rate_path])
    atexit.register(subprocess.run, ["umount", "--lazy", mount_point], capture_output=True)
    wait_until(mount_point.is_mount, "mount")
    return mount_point, rate_path


if __name__ == "__main__":
    FUSE(RateLimitedFilesystem(sys.argv[1], Path(sys.argv[3])), sys.argv[2], foreground=True, use_ino=True, big_writes=True)
