"""C code in a process that has loaded libgdal can open a chunk of a removed store, so only its `read` shows the removal.

Expected: `open` fails. GDAL needs it to succeed, so this is open. CONTROL=1 does not load libgdal.
"""

import ctypes
import ctypes.util
import os
import time

from harness.file_tree import start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    if not IS_CONTROL:
        ctypes.CDLL(ctypes.util.find_library("gdal")).GDALAllRegister()
    with start_cluster() as cluster, start_mount(cluster) as mountpoint:
        directory = mountpoint / cluster.create_version(write_files(cluster, {"a.zarr/0": b"1", "a.zarr/1": b"1"}))
        assert (directory / "a.zarr/0").read_bytes() == b"1"
        cluster.run_command("rm", directory.name)
        time.sleep(11)
        descriptor = ctypes.CDLL(None).open(bytes(directory / "a.zarr/1"), os.O_RDONLY)
        if descriptor >= 0:
            os.close(descriptor)
            yield "open succeeds for a chunk of a removed version"


run_reproduction(find_violations)
