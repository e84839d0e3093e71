"""Workers that are queued for a throttled holder do not learn that their file is blocked.

Trigger: 64 workers read two files from one holder behind a link of 30 kB/s, and the reads of one file stop returning.
Expected: the readers of that file report it within 30 s of the first such read. The others report nothing.
CONTROL=1 blocks no read.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.queues import FILES, add_slow_holder, count_violations, start_queued_workers
from harness.recorder import Cluster, enter_namespaces, wait_until
from harness.reports import sleep_until
from harness.script import IS_CONTROL

enter_namespaces()
cluster, is_released, read_times = Cluster(), threading.Event(), []
disk = FuseDisk(cluster.directory / "disk", FILES, uses_page_cache=False)
add_slow_holder(cluster)
for file_name in FILES:
    cluster.publish_path("data@1", disk.mount_point / file_name, "holder")
cluster.run_command("seal", "data@1")
runs = start_queued_workers(cluster)


def block_read(name: str, offset: int, length: int) -> None:
    if name == "b":
        read_times.append(time.monotonic())
        is_released.wait(0 if IS_CONTROL else None)


disk.read_hook = block_read
try:
    wait_until(lambda: read_times, "read of the file", 180)
    sleep_until(read_times[0] + 45)
    violation_count = count_violations(runs["b"], runs["a"], read_times[0])
finally:
    is_released.set()
sys.exit(int(violation_count > 0))
