"""One EIO during a node's start hides a version until the next start.

Trigger: the read of `N.segments` fails with EIO while the node starts, and succeeds from 2 s later on. The script
restarts a node that exits, as its unit does. The control has no error.
Expected: the version is served once the index is readable.
Failure: the node never reads the index again. `get`, `scrub` and `drain` exit with 3 for intact bytes.
"""

import errno
import subprocess
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder", "spare")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "holder")
cluster.stop_node("holder")
[index_path] = cluster.list_node_files("holder", "*.segments")
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"index": index_path.read_bytes()})
if not IS_CONTROL:
    disk.read_hook = lambda *_: errno.EIO
subprocess.run(["mount", "--bind", disk.mount_point / "index", index_path], check=True)
cluster.start_server("holder")
time.sleep(2)
subprocess.run(["umount", "--lazy", index_path], check=True)
if cluster.processes["holder"].poll() is not None:
    cluster.start_node("holder")
time.sleep(15)
statuses = [cluster.download_file("ocean@v1", data), cluster.run_json("scrub", "ocean@v1")[0]]
statuses.append(cluster.run_json("drain", "holder")[0])
exit_with_verdict(any(statuses), f"statuses of get, scrub and drain: {statuses}")
