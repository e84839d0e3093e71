"""`cep status` counts a copy that a scrub has found blocked.

Trigger: reads of one of two copies block, and only a scrub reads it. Later they return.
Expected: the status shows a single copy within 10 s of the scrub, and two within 10 s of the recovery. Downloads succeed.
"""

import threading
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import exit_with_verdict
from harness.storage import start_cluster

cluster, data = start_cluster("healthy", scheduler_count=1), generate_bytes(MIB)
# The FUSE mount stands for an independent disk, and is no view of the other copy.
cluster.add_holder("blocked", "--disk-timeout=3s", "--trust-volatile-storage")
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": data}, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "a", "blocked")
cluster.publish_file("ocean@v1", data, "healthy")


def wait_for_single_copy_bytes(expected):
    deadline = time.monotonic() + 10
    while (actual := cluster.get_availability("ocean@v1")["single_copy_bytes"]) != expected:
        if time.monotonic() > deadline:
            exit_with_verdict(True, f"single_copy_bytes is {actual}, expected {expected}")
        time.sleep(0.2)


wait_for_single_copy_bytes(0)
is_released = threading.Event()
disk.read_hook = lambda *_: is_released.wait() and 0
try:
    statuses = [cluster.run_json("scrub", "ocean@v1")[0]]
    wait_for_single_copy_bytes(MIB)
    statuses.append(cluster.download_file("ocean@v1", data))
finally:
    is_released.set()
wait_for_single_copy_bytes(0)
cluster.stop_node("healthy")
statuses.append(cluster.download_file("ocean@v1", data))
exit_with_verdict(statuses != [1, 0, 0], f"the statuses of the scrub and the downloads are {statuses}")
