"""The waits for a blocked file and for a silent holder add up to more than 30 s.

Trigger: reads of the only holder's file block. PAUSE_AFTER_S later, just before its negative replies become
final, the holder is paused with SIGSTOP, as when a host with a failed disk stops responding.
Expected (docs/guarantees.md, "When the 30 s start"): a report within 30 s of the first blocked read.
Failure: some workers report later.
CONTROL=1 does not pause the holder.
"""

import signal
import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_until
from harness.script import get_parameter

PAUSE_AFTER_S = get_parameter("PAUSE_AFTER_S", 17.0)

enter_namespaces()
cluster, data = Cluster(), generate_bytes(MIB)
disk = FuseDisk(cluster.directory / "disk", {"a": data}, uses_page_cache=False)
cluster.add_holder("holder")
cluster.publish_path("ocean@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "ocean@v1")
is_released, blocked_times = threading.Event(), []


def block_read(name, offset, length):
    blocked_times.append(time.monotonic())
    is_released.wait()


disk.read_hook = block_read
runs = []
for index in range(12):
    options = ["--range", f"{index << 16}:{1 << 15}", "--no-relay"]
    runs.append(cluster.start_get("ocean@v1", f"output-{index}", b"", *options))
wait_until(lambda: blocked_times, "blocked read")
time.sleep(blocked_times[0] + PAUSE_AFTER_S - time.monotonic())
if not get_parameter("CONTROL", 0):
    cluster.processes["holder"].send_signal(signal.SIGSTOP)
def is_complete(event):
    return sum(entry["length"] for entry in event["unavailable"]) == 1 << 15
def find_report(run):
    return next(filter(is_complete, run.list_reports()), None)
wait_until(lambda: all(map(find_report, runs)), "report of every worker")
delays = []
for run in runs:
    acknowledged_at = next(event["seen_at"] for event in run.events if event.get("event") == "acknowledged")
    delays.append(round(find_report(run)["seen_at"] - max(acknowledged_at, blocked_times[0]), 1))
print(f"seconds until the report: {sorted(delays)}")
is_released.set()
time.sleep(0.5)
cluster.kill_server("holder")
sys.exit(int(max(delays) > 30))
