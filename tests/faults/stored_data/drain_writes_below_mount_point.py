"""A running node whose data disk was unmounted with `umount --lazy` stores pinned copies in the bare mount point.

The drain exits with 0, and the copies vanish when the disk is mounted again. CONTROL=1 leaves the disk mounted.
"""

import time

from harness import recorder
from harness.power import PowerCluster
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict

recorder.enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("old", "target")
data = generate_bytes(4 * MIB)
(path,) = cluster.publish_file("ocean@v1", data, "old")
mount_point = cluster.directory / "target"
if not IS_CONTROL:
    run_shell(f"umount --lazy {mount_point}")
time.sleep(5)
drain_status, _ = cluster.run_json("drain", "old")
if drain_status:
    exit_with_verdict(False, "")
cluster.stop_node("old")
path.unlink()
cluster.stop_node("target")
if not IS_CONTROL:
    cluster.mount_disk("target")
cluster.start_node("target")
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the drain exited with 0, and no node has the bytes")
