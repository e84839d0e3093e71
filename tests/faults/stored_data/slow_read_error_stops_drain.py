"""One sector whose reads fail slowly keeps a drain from copying the intact rest of its file.

Trigger: reads of one sector fail with EIO after DELAY_S, 7 s by default, as on a hard disk. The target's link has 4 MB/s.
In the control, they fail at once.
Expected: status 3 for that 16 KiB group only. "If a group is intact nowhere, the rest is still copied."
Failure: megabytes of intact bytes are reported as lost.
"""

import threading

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import GROUP_BYTES, start_cluster

DELAY_S, SECTOR_OFFSET = 0 if IS_CONTROL else get_parameter("DELAY_S", 7), 2 * MIB
cluster = start_cluster("source", scheduler_count=1)
cluster.add_holder("target", "--download-limit", "4MB")
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": generate_bytes(48 * MIB)}, bool(get_parameter("PAGE_CACHE", 0)))
cluster.publish_path("ocean@v1", disk.mount_point / "a", "source")
cluster.run_command("seal", "ocean@v1")
disk.drop_page_cache()
is_released = threading.Event()


def fail_read(_name, offset, length):
    if offset <= SECTOR_OFFSET < offset + length:
        is_released.wait(DELAY_S)
        return 5
    return 0


disk.read_hook, byte_counts = fail_read, []
try:
    for _ in range(get_parameter("RUN_COUNT", 1)):
        status, summary = cluster.run_json("drain", "source")
        assert status == 3, f"the drain has exited with {status}"
        byte_counts.append(sum(entry["byte_count"] for entry in summary["unavailable"]))
finally:
    is_released.set()
exit_with_verdict(byte_counts[-1] != GROUP_BYTES, f"unavailable bytes of each drain: {byte_counts}, expected {GROUP_BYTES}")
