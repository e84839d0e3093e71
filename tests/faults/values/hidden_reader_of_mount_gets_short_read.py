"""The mount runs in a PID namespace of its own, so it cannot see the call of a reader, which returns short before a loss.

Trigger: the only holder of the second part of a file is killed. A `pread` starts 2 MiB before that part, and ends within it.
Expected: EIO. No reply of the mount can give that; see `journal/review-mount.md`.
Failure: the call returns fewer bytes. CONTROL=1 runs the mount in the namespace of the reader.
"""

import contextlib
import os
import signal
import subprocess

from harness.file_tree import MIB, create_content, publish_halves
from harness.local_cluster import BINARY, start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, "a@1", "a", create_content(4 * MIB), 2 * MIB)
        prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child=TERM"]
        mountpoint = cluster.create_directory()
        command = [*prefix, BINARY, "mount", mountpoint, "--config", cluster.config]
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as mount:
            try:
                assert mount.stdout.readline(), "the mount has not started"
                cluster.send_signal("node-1", signal.SIGKILL)
                with open(mountpoint / "a@1/a", "rb") as file, contextlib.suppress(OSError):
                    yield f"a read of {4 * MIB} bytes has returned {len(os.pread(file.fileno(), 4 * MIB, 0))}"
            finally:
                os.killpg(mount.pid, signal.SIGTERM)


run_reproduction(find_violations)
