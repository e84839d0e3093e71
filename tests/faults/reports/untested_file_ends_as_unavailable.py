"""Files for which a node has no thread left end a request with status 3, or are reported late.

Trigger: the only holder has 512 descriptors, which leaves it 128 threads for blocked reads, and `--disk-timeout 8s`. Reads of
1,000 files block, and a worker requests them. Another worker then requests 20 healthy files of that file system.
Expected: the first worker reports all its bytes within 30 s. That report is never confirmed, since the node has not read
most of those files, and neither is any of the second worker. That one completes no later than 10 s after the reads return.
CONTROL=1 blocks 5 files, whose report is confirmed.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import count_reported_bytes, describe_run, sleep_until
from harness.script import IS_CONTROL

BLOCKED_COUNT, FILE_BYTES = 5 if IS_CONTROL else 1000, 20_000

enter_namespaces()
cluster, is_released, blocked_times = Cluster(), threading.Event(), []
blocked_names = [f"blocked-{index:04}" for index in range(BLOCKED_COUNT)]
healthy_names = [f"healthy-{index:02}" for index in range(20)]
files = {name: generate_bytes(FILE_BYTES, index) for index, name in enumerate(blocked_names + healthy_names)}
disk = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False)
cluster.add_holder("holder", "--disk-timeout=8s", prefix=["prlimit", "--nofile=512"])
(links := cluster.directory / "links").mkdir()
for file_name in files:
    (links / file_name).symlink_to(disk.mount_point / file_name)
cluster.publish_path("data@v1", links, "holder", "--follow-external-links")
cluster.run_command("seal", "data@v1")


def block_read(name, offset, length):
    if name.startswith("blocked"):
        blocked_times.append(time.monotonic())
        is_released.wait()


disk.read_hook = block_read
try:
    blocked = cluster.start_get("data@v1", "blocked", None, *blocked_names, "--wait-for-holders", "2m")
    wait_until(lambda: blocked_times, "blocked read")
    sleep_until(blocked_times[0] + 15)
    healthy = cluster.start_get("data@v1", "healthy", None, *healthy_names)
    sleep_until(blocked_times[0] + 45)
    timely_bytes = max(count_reported_bytes(x) for x in blocked.events if x["seen_at"] <= blocked_times[0] + 30)
finally:
    is_released.set()
wait_for_runs([healthy], 10)
print(f"{len(blocked_times)} blocked reads", *(describe_run(run, blocked_times[0]) for run in (blocked, healthy)), sep="\n")
is_delivered = healthy.get_summary().get("state") == "complete" and all(
    (healthy.output / x).read_bytes() == files[x] for x in healthy_names
)
full_reports = [x for x in blocked.list_reports() if count_reported_bytes(x) == BLOCKED_COUNT * FILE_BYTES]
is_confirmed = any(report["confirmed"] for report in full_reports + healthy.list_reports())
sys.exit(int(timely_bytes < BLOCKED_COUNT * FILE_BYTES or is_confirmed != IS_CONTROL or not is_delivered))
