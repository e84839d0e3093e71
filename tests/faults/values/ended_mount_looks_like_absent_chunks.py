"""After the mount has exited, a program that ignores errors takes `ENOTCONN` for an absent file.

Trigger: the mount gets SIGTERM, and a reader goes on to test a chunk with `os.path.isfile`, as zarr-python 2 does.
Expected: the chunk does not look absent. No state of a directory without a process gives that; see `journal/mount-waits.md`.
CONTROL=1 sends no signal.
"""

import os

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import start_observed_mount
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster, start_observed_mount(cluster) as mount:
        directory = mount.path / cluster.create_version(write_files(cluster, {"0": b"1", "1": b"1"}))
        assert os.path.isfile(directory / "0")
        if not IS_CONTROL:
            mount.process.terminate()
            mount.process.wait(30)
        if not os.path.isfile(directory / "1"):
            yield "the second chunk looks absent"


run_reproduction(find_violations)
