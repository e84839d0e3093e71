"""A scrub reports a whole file as lost, because failed reads do not count as progress of its disk.

Trigger: each read within 1 MiB of a file fails with EIO after a tenth of `--disk-timeout` (TIMEOUT_S, 3 s; its default is
60 s). In the control, they fail at once.
Expected: status 3, with that MiB as damaged and unavailable.
Failure: the node "has been blocked", no damage is listed, and all 16 MiB are unavailable.
"""

import threading

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import GROUP_BYTES, start_cluster

TIMEOUT_S, START, LENGTH = get_parameter("TIMEOUT_S", 3), 2 * MIB, 64 * GROUP_BYTES
cluster = start_cluster(scheduler_count=1)
cluster.add_holder("holder", "--disk-timeout", f"{TIMEOUT_S}s")
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": generate_bytes(16 * MIB)}, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "ocean@v1")
is_released = threading.Event()


def fail_read(_name, offset, length):
    if offset < START + LENGTH and offset + length > START:
        is_released.wait(0 if IS_CONTROL else TIMEOUT_S / 10)
        return 5
    return 0


disk.read_hook = fail_read
try:
    _, summary = cluster.run_json("scrub", "ocean@v1")
finally:
    is_released.set()
byte_counts = [sum(entry["byte_count"] for entry in summary[key]) for key in ("damaged", "unavailable")]
exit_with_verdict(byte_counts != [LENGTH, LENGTH], f"damaged and unavailable bytes: {byte_counts}, expected {LENGTH}")
