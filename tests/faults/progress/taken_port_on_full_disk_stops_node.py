"""A node does not start if another process has taken its port, and its disk is too full to store the new one.

Trigger: the node stops, another socket listens on its port, and creating a file fails with EPERM, as on a full sshfs mount.
Expected: the node starts on another port, and serves.
Failure: it exits with 1, and its data is unavailable.
CONTROL=1 leaves space.
"""

import contextlib
import socket

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view
from harness.storage import start_cluster

cluster, data = start_cluster(), generate_bytes(MIB)
mount_view(cluster.directory / "shared", cluster.directory / "holder")
cluster.add_holder("holder")
cluster.publish_file("ocean@v1", data, "holder")
host, port = cluster.list_nodes("holder")[0]["address"].rsplit(":", 1)
cluster.kill_server("holder")
# Another process may already have the port.
with contextlib.suppress(OSError):
    listener = socket.create_server((host, int(port)))
if not IS_CONTROL:
    (cluster.directory / "shared/no-inodes").write_text("EPERM")
cluster.start_server("holder")
run = cluster.start_get("ocean@v1", "output", None, "a")
is_served = run.process.wait(120) == 0 and (cluster.directory / "output").read_bytes() == data
exit_with_verdict(not is_served, "the node does not serve its data")
