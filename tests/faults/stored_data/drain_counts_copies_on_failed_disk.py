"""A drain keeps counting the copies on a target whose disk has failed during that drain.

Trigger: the file system of one target shuts down after its first copy, and its process keeps running. Its later tasks
fail, and the other target takes them. With VARIANT=deletion, a replica that the drain has checked is deleted instead.
CONTROL=1 does neither.
Expected: after status 0, every version survives the loss of the drained node.
"""

import fcntl
import os
import struct
import time

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

VARIANT = "none" if IS_CONTROL else get_parameter("VARIANT", "shutdown")
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("retired", "failing", "healthy", options=["--download-limit", "1MB"])
versions = {f"ocean@v{index}": generate_bytes(3 * MIB, index) for index in range(6)}
for version, data in versions.items():
    holders = ["retired", "failing"] if VARIANT == "deletion" and version == "ocean@v5" else ["retired"]
    replica_path = cluster.publish_file(version, data, *holders)[-1]

drain = cluster.start_command("drain", "retired")
wait_until(lambda: cluster.list_node_files("failing", "*.mirror"), "pinned copy")
time.sleep(1)
if VARIANT == "shutdown":
    descriptor = os.open(cluster.directory / "failing", os.O_RDONLY)
    assert os.fstat(descriptor).st_dev != cluster.directory.stat().st_dev, "not a mount point"
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
elif VARIANT == "deletion":
    replica_path.unlink()
failed_at = time.monotonic()
print(drain.communicate(timeout=120)[0].strip())
print(f"status {drain.returncode}, {time.monotonic() - failed_at:.0f} s after the fault")
if drain.returncode != 0:
    exit_with_verdict(False, "")
print("bytes with one copy:", {version: cluster.get_availability(version)["single_copy_bytes"] for version in versions})
cluster.stop_node("retired")
has_loss = any(cluster.download_file(version, data) for version, data in versions.items())
exit_with_verdict(has_loss, "the drained node had the only readable copy")
