"""A writable FUSE filesystem. Usage: blocking_filesystem.py SOURCE_DIRECTORY MOUNT_POINT FLAG_PATH [--statfs]

While FLAG_PATH exists, the operations that it names block. A number in it limits that delay, in seconds.
Only with `--statfs` does it report free space.
"""

import os
import sys
import time
from pathlib import Path

import fuse

SOURCE_DIRECTORY, MOUNT_POINT, FLAG_PATH = sys.argv[1:4]
STAT_FIELDS = ["st_atime", "st_ctime", "st_gid", "st_mode", "st_mtime", "st_nlink", "st_size", "st_uid", "st_ino"]
STATFS_FIELDS = ["f_bavail", "f_bfree", "f_blocks", "f_bsize", "f_favail", "f_ffree", "f_files", "f_frsize", "f_namemax"]


def is_blocked(operation, elapsed_s):
    try:
        words = Path(FLAG_PATH).read_text().split()
    except FileNotFoundError:
        return False
    return operation in words and all(elapsed_s < float(word) for word in words if word[0].isdigit())


class BlockingFilesystem(fuse.Operations):
    mkdir, rmdir, unlink, open, chmod = map(staticmethod, (os.mkdir, os.rmdir, os.unlink, os.open, os.chmod))

    def __call__(self, operation, path, *arguments):
        started_at = time.monotonic()
        while is_blocked(operation, time.monotonic() - started_at):
            time.sleep(0.05)
        return super().__call__(operation, SOURCE_DIRECTORY + (path or ""), *arguments)

    def getattr(self, path, descriptor=None):
        status = os.lstat(path)
        return {field: getattr(status, field) for field in STAT_FIELDS}

    def statfs(self, path):
        status = os.statvfs(SOURCE_DIRECTORY)
        return {field: getattr(status, field) for field in STATFS_FIELDS if "--statfs" in sys.argv}

    def readdir(self, path, descriptor):
        return [".", "..", *os.listdir(path)]

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def read(self, path, length, offset, descriptor):
        return os.pread(descriptor, length, offset)

    def write(self, path, data, offset, descriptor):
        return os.pwrite(descriptor, data, offset)

    def truncate(self, path, length, descriptor=None):
        os.truncate(path, length)

    def rename(self, old_path, new_path):
        os.rename(old_path, SOURCE_DIRECTORY + new_path)

    def release(self, path, descriptor):
        os.close(descriptor)


fuse.FUSE(BlockingFilesystem(), MOUNT_POINT, foreground=True, big_writes=True, use_ino=True)
