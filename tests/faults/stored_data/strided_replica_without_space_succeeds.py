"""A strided replica exits with 0 although its node has no space for its edge groups.

Trigger: the node's data directory has 20 MiB, and the replica touches every group of a file of 24 MiB. The node then
restarts without a free inode and without an owner file, as after an upgrade. CONTROL=1 uses a file of 8 MiB.
Expected: `publish` exits with 1 and leaves no edge file, and the node starts.
"""

import contextlib
import itertools
import sys

from harness.downloads import mount_filesystem
from harness.publishing import Cluster, enter_environment
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster(1)
node_directory = cluster.directory / "second"
mount_filesystem("tmpfs", node_directory, "-t", "tmpfs", "-o", "size=20m,nr_inodes=64")
for node in ("first", "second"):
    cluster.add_holder(node)
data = generate_bytes((8 if IS_CONTROL else 24) * MIB)
path = cluster.write_file("a", data)
cluster.publish_path("ocean@v1", path, "first")
cluster.run_command("seal", "ocean@v1")
selection_path = cluster.write_file("tile.csv", f"0,1024,4096,{len(data) // 4096}".encode())
status, output = cluster.run_logged("publish", "ocean@v1", path, "--node", node_directory, "--selection", selection_path)
is_refused = status == 1 and "not enough space" in output and not list(node_directory.rglob("*.edges"))

cluster.kill_server("second")
for owner_path in node_directory.glob("lock.owner-*"):
    owner_path.unlink()
with contextlib.suppress(OSError):
    for index in itertools.count():
        (node_directory / f"filler-{index}").touch()
cluster.start_server("second")
wait_until(lambda: cluster.list_exited_servers() or cluster.read_log("second").count("serving node") == 2, "restart")
sys.exit(int(is_refused == IS_CONTROL or bool(cluster.list_exited_servers())))
