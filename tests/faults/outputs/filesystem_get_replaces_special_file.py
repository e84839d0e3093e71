"""Above 4 MiB, fsspec's get replaces a symbolic link, a FIFO or a device with a regular file. Control: a file of 1 MB."""

import os
import stat
import subprocess

import fsspec
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source, directory = cluster.create_directory() / "data.bin", cluster.create_directory()
        source.write_bytes(os.urandom(1_000_000 if IS_CONTROL else 5_000_000))
        version = cluster.create_version(source)
        (directory / "target").write_bytes(b"old")
        os.symlink(directory / "target", directory / "link")
        os.mkfifo(directory / "fifo")
        os.mknod(directory / "null", stat.S_IFCHR | 0o666, os.makedev(1, 3))
        consumer = subprocess.Popen(["cat", directory / "fifo"], stdout=subprocess.DEVNULL)
        for name in ("link", "fifo", "null"):
            try:
                fsspec.filesystem("cep").get(f"{version}/data.bin", str(directory / name))
            except OSError as error:
                print(name, "raised", repr(error))
            if stat.S_ISREG(os.lstat(directory / name).st_mode):
                yield f"{name} has become a regular file"
        consumer.kill()


run_reproduction(find_violations)
