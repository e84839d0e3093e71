"""A blocked file that several nodes have published is reported late, because they are tried one at a time.

Trigger: HOLDER_COUNT nodes publish the same file of a shared file system (FUSE), whose reads then block.
Expected (docs/guarantees.md, "When the 30 s start"): a report within 30 s of the first read by anyone.
Failure: each further holder adds its own timeout to the time of the report.
CONTROL=1 publishes the file on one node.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_until
from harness.script import get_parameter

enter_namespaces()
holder_count = 1 if get_parameter("CONTROL", 0) else get_parameter("HOLDER_COUNT", 6)
request_bytes = get_parameter("REQUEST_BYTES", 4096)
cluster, data = Cluster(), generate_bytes(8 * MIB)
disk = FuseDisk(cluster.directory / "disk", {"a": data}, uses_page_cache=False)
holders = [f"holder-{index}" for index in range(holder_count)]
for name in holders:
    cluster.add_holder(name)
    cluster.publish_path("ocean@v1", disk.mount_point / "a", name)
cluster.run_command("seal", "ocean@v1")
is_released, blocked_times = threading.Event(), []


def block_read(name, offset, length):
    blocked_times.append(time.monotonic())
    is_released.wait()


disk.read_hook = block_read
run = cluster.start_get("ocean@v1", "output", b"", "--range", f"0:{request_bytes}")
def is_complete(event):
    return sum(entry["length"] for entry in event["unavailable"]) == request_bytes
def find_report():
    return next(filter(is_complete, run.list_reports()), None)
wait_until(find_report, "report", 120)
delay_s = find_report()["seen_at"] - blocked_times[0]
print(f"{holder_count} holders: a report {delay_s:.1f} s after the first blocked read;", end=" ")
print(f"reads started at {sorted({round(time_s - blocked_times[0], 1) for time_s in blocked_times})} s")
is_released.set()
time.sleep(0.5)
for name in holders:
    cluster.kill_server(name)
sys.exit(int(delay_s > 30))
