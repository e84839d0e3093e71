"""After an upgrade, a node does not start if its data directory is on a shared file system without a free inode.

Trigger: the previous release has created the directory, which has pinned copies. Creating a file fails with EPERM,
as on a full sshfs mount.
Expected: the upgraded node starts and serves, as the previous release does in the same state.
Failure: it exits with 1, and its data is unavailable.
CONTROL=1 leaves space.
"""

import time

from harness import recorder
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view
from harness.upgrades import NEW_BINARY, start_old_cluster, upgrade_cluster

cluster = start_old_cluster("retired")
mount_view(cluster.directory / "shared", cluster.directory / "holder")
cluster.add_nodes("holder")
data = generate_bytes(MIB)
cluster.publish_file("ocean@v1", data, "retired")
cluster.run_command("drain", "retired")
cluster.kill_server("retired")
if not IS_CONTROL:
    (cluster.directory / "shared/no-inodes").write_text("EPERM")
cluster.stop_node("holder")
cluster.start_node("holder")
assert cluster.download_file("ocean@v1", data) == 0, "the previous release does not serve after a restart"
cluster.kill_server("holder")
upgrade_cluster(cluster)
assert recorder.BINARY == NEW_BINARY
cluster.start_server("holder")
time.sleep(5)
print("exit status:", cluster.processes["holder"].poll(), (cluster.directory / "holder.log").read_text().splitlines()[-1])
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the upgraded node does not serve its data")
