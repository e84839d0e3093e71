"""After a file is published again from a healthy disk, its blocked former path fails every check.

Trigger: the disk of a published file blocks for good, as a retired NFS server does. The operator publishes the same
bytes from a healthy disk on the same node, with status 0. In the control, the former disk does not block.
Expected: `scrub` and `replicate --copies 2` exit with 0, since the node has an intact copy.
Failure: statuses 3 ("no intact copy") and 1. The node keeps the former copy, a check reads every
copy, and no command removes one.
"""

import threading

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("spare")
cluster.add_holder("holder", "--disk-timeout", "3s")
data = generate_bytes(MIB)
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": data}, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "ocean@v1")
is_unblocked = threading.Event()
if not IS_CONTROL:
    disk.read_hook = lambda *_: is_unblocked.wait() and None
(cluster.directory / "a").write_bytes(data)
cluster.publish_path("ocean@v1", cluster.directory / "a", "holder")
statuses = [cluster.download_file("ocean@v1", data), cluster.run_json("scrub", "ocean@v1")[0]]
statuses.append(cluster.run_json("replicate", "ocean@v1", "--copies", 2)[0])
is_unblocked.set()
exit_with_verdict(any(statuses), f"statuses of get, scrub and replicate: {statuses}")
