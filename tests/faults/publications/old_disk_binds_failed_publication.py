"""A node with a data directory from before the seal binds a failed publication, and drops the sealed one.

Trigger: `a` is published with status 0. A second publication of `a` from another path gets SIGTERM while it waits for
a majority, and exits with 4. The idle node's directory is copied, the version is sealed, and the node returns with
that copy. CONTROL=1 leaves the failed publication out.
Expected: the node catches up with the seal and serves the first file, which is intact.
"""

import shutil
import signal
import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder")
node_directory, backup = cluster.directory / "holder", cluster.directory / "holder.backup"
data = generate_bytes(MIB)
(cluster.directory / "acknowledged").write_bytes(data)
(cluster.directory / "failed").write_bytes(generate_bytes(MIB, 1))
cluster.publish_path("ocean@v1", cluster.directory / "acknowledged", "holder", "--as=a")
followers = [name for name in cluster.schedulers if name != cluster.get_leader()]


def signal_servers(names, signal_number):
    for name in names:
        cluster.processes[name].send_signal(signal_number)


if not IS_CONTROL:
    signal_servers(["holder"], signal.SIGSTOP)
    publisher = cluster.start_command("publish", "ocean@v1", cluster.directory / "failed", "--as=a", "--node", node_directory)
    time.sleep(1)
    signal_servers(followers, signal.SIGSTOP)
    time.sleep(0.1)
    signal_servers(["holder"], signal.SIGCONT)
    wait_until(lambda: cluster.list_node_files("holder", "2.parts"), "adoption", 10)
    publisher.terminate()
    assert publisher.wait() == 4, "the second publication has not failed"
    signal_servers(followers, signal.SIGCONT)
    time.sleep(3)
shutil.copytree(node_directory, backup)
cluster.run_command("seal", "ocean@v1", "--expect-files", 1)
assert cluster.download_file("ocean@v1", data) == 0, "the sealed version is unreadable"
cluster.stop_node("holder")
shutil.rmtree(node_directory)
backup.rename(node_directory)
cluster.start_node("holder")
time.sleep(3)
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the node has dropped the sealed publication")
