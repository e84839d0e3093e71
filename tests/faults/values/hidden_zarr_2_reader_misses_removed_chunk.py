"""After a removal, zarr-python 2 takes a chunk for absent if the mount cannot see its process.

Trigger: the mount has a PID namespace of its own. After a removal, a reader with numcodecs tests a chunk as zarr-python 2 does.
Expected: the chunk does not look absent. The mount cannot tell this reader from rsync; see `journal/mount-waits.md`.
CONTROL=1 lets the mount see the reader.
"""

import importlib
import os
import time

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, start_observed_mount
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    importlib.import_module("numcodecs")
    with start_cluster() as cluster, start_observed_mount(cluster, prefix=[] if IS_CONTROL else PID_NAMESPACE_PREFIX) as mount:
        version = cluster.create_version(write_files(cluster, {"a.zarr/0": b"1", "a.zarr/1": b"1"}))
        assert os.path.isfile(mount.path / version / "a.zarr/0")
        cluster.run_command("rm", version)
        time.sleep(11)
        if not os.path.isfile(mount.path / version / "a.zarr/1"):
            yield "the second chunk looks absent"
        mount.process.kill()


run_reproduction(find_violations)
