"""A replica on the same node replaces the published file, even if its publication has failed.

Trigger: a node that holds a sealed file is given an identical file at another path. Case `failed`: the
publisher gets SIGTERM while it waits for a busy node, and its file is then deleted. Case `damaged`: the
publication prints "Added a replica", and one byte of that replica changes.
Expected: the intact, published file is still served ("Other replicas are used").
Failure: the node has dropped it. `cep get` exits with 3, as `missing` and as `corrupt`.
CONTROL=1 gives the second file to another node.
"""

import signal
import sys
import time

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
for node in ("holder", "other", "paused"):
    cluster.add_holder(node)
data = generate_bytes(1 << 20)
path = cluster.write_file("original/thetao.bin", data)
for version, node in (("failed@v1", "holder"), ("damaged@v1", "holder"), ("busy@v1", "paused")):
    cluster.publish_path(version, path, node)
    cluster.run_command("seal", version)
node_options = ["--node", cluster.directory / ("other" if IS_CONTROL else "holder")]

replica_path = cluster.write_file("damaged/thetao.bin", data)
publish_status = cluster.run_logged("publish", "damaged@v1", replica_path, *node_options)[0]
replica_path.write_bytes(bytes([data[0] ^ 1]) + data[1:])

# A partial replica keeps the node's task queue busy while the holder of the rest is paused.
cluster.processes["paused"].send_signal(signal.SIGSTOP)
piece_path = cluster.write_file("piece/thetao.bin", data[:1000])
busy_publisher = cluster.start_command("publish", "busy@v1", piece_path, f"--file-size={len(data)}", *node_options)
time.sleep(0.7)
replica_path = cluster.write_file("failed/thetao.bin", data)
publisher = cluster.start_command("publish", "failed@v1", replica_path, *node_options)
time.sleep(0.7)
publisher.terminate()
print("the interrupted publisher's status:", publisher.wait())
cluster.processes["paused"].send_signal(signal.SIGCONT)
busy_publisher.wait()
time.sleep(1)
replica_path.unlink()
time.sleep(2)

statuses = [cluster.run_logged("get", x, "-o", cluster.directory / x)[0] for x in ("failed@v1", "damaged@v1")]
sys.exit(1 if publish_status or any(statuses) else 0)
