"""After a removal, an `ls` of a directory with a numeric name does not make zarr-python 3 read fill values.

Trigger: a store below `2024/` is open. Its version is removed, a read fails, and another process runs `ls VERSION/2024`.
The reader then lists a directory of chunks, and opens one. One mount cannot see its readers, and the other can.
Expected: each call gets `EIO`. Zarr takes `ENOTDIR` for an absent chunk. CONTROL=1 omits the `ls`.
"""

import errno
import os
import subprocess
import time

import numpy as np
import zarr
from harness.file_tree import measure_call
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, start_observed_mount
from harness.script import IS_CONTROL, run_reproduction


def check_mount(prefix):
    with start_cluster() as cluster, start_observed_mount(cluster, prefix=prefix) as mount:
        source = cluster.create_directory()
        zarr.create_array(source / "2024/temp.zarr", data=np.ones((4, 100)), chunks=(1, 100), fill_value=0)
        version = cluster.create_version(source)
        array = zarr.open_array(mount.path / version / "2024/temp.zarr", mode="r")
        assert array[0].sum() == 100
        cluster.run_command("rm", version)
        time.sleep(10)
        assert isinstance(measure_call(lambda: array[:])[0], OSError)
        if not IS_CONTROL:
            subprocess.run(["ls", mount.path / version / "2024"])
        result, _ = measure_call(lambda: array[:].sum())
        print(repr(result))
        if not isinstance(result, OSError):
            yield f"the sum is {result}; the stored sum is 400"
        directory = mount.path / version / "2024/temp.zarr/c/0"
        for result, _ in (measure_call(lambda: os.listdir(directory)), measure_call(lambda: (directory / "0").read_bytes())):
            if getattr(result, "errno", None) != errno.EIO:
                yield f"a call below {directory} gives {result!r}"
        mount.process.kill()


def find_violations():
    for prefix in (PID_NAMESPACE_PREFIX, []):
        yield from check_mount(prefix)


run_reproduction(find_violations)
