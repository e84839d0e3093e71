"""A FUSE view of a directory, whose locks exclude only the users of one mount, as with sshfs.

Reads of a file fail with EIO while `NAME.eio` exists at the root of the directory, and return zeros while `NAME.zeros` does.
While `cache-listings` exists
there, a mount keeps each listing for 20 s, as sshfs does. While `no-inodes` exists there, no file can be created.
Its content may name the error.
"""

import atexit
import errno
import os
import subprocess
import sys
import time

from fuse import FUSE, FuseOSError, Operations

from harness.recorder import wait_until


class Passthrough(Operations):
    def __init__(self, root):
        self.root, self.listings = root, {}

    def __call__(self, operation, path, *arguments):
        return super().__call__(operation, self.root + (path or ""), *arguments)

    def getattr(self, path, handle=None):
        status = os.fstat(handle) if handle else os.lstat(path)
        names = ["atime", "ctime", "mtime", "gid", "uid", "mode", "nlink", "size", "ino"]
        return {f"st_{name}": getattr(status, f"st_{name}") for name in names}

    def create(self, path, mode):
        if os.path.exists(f"{self.root}/no-inodes"):
            with open(f"{self.root}/no-inodes") as file:
                raise FuseOSError(getattr(errno, file.read() or "ENOSPC"))
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def read(self, path, length, offset, handle):
        if os.path.exists(f"{self.root}/{os.path.basename(path)}.eio"):
            raise FuseOSError(errno.EIO)
        if os.path.exists(f"{self.root}/{os.path.basename(path)}.zeros"):
            return bytes(len(os.pread(handle, length, offset)))
        return os.pread(handle, length, offset)

    def write(self, path, data, offset, handle):
        return os.pwrite(handle, data, offset)

    def truncate(self, path, length, handle=None):
        os.truncate(handle or path, length)

    def readdir(self, path, handle):
        expires_at, names = self.listings.get(path, (0, []))
        if time.monotonic() >= expires_at or not os.path.exists(f"{self.root}/cache-listings"):
            names = os.listdir(path)
            self.listings[path] = (time.monotonic() + 20, names)
        return [".", "..", *names]

    def rename(self, path, target):
        os.rename(path, self.root + target)

    def release(self, path, handle):
        os.close(handle)

    open, mkdir, rmdir, unlink, chmod = os.open, os.mkdir, os.rmdir, os.unlink, os.chmod


def mount_view(root, mount_point, invents_inodes=False):
    root.mkdir(exist_ok=True)
    mount_point.mkdir()
    subprocess.Popen([sys.executable, "-B", __file__, root, mount_point, *["--invent-inodes"] * invents_inodes])
    atexit.register(subprocess.run, ["umount", "--lazy", mount_point], capture_output=True)
    wait_until(mount_point.is_mount, "mount")


if __name__ == "__main__":
    keeps_inodes = "--invent-inodes" not in sys.argv
    FUSE(Passthrough(sys.argv[1]), sys.argv[2], foreground=True, use_ino=keeps_inodes, attr_timeout=0, entry_timeout=0)
