"""A blocked file is not reported while another file on its holder has reads that take over 5 s.

Trigger: the only holder has two files on FUSE, and one worker requests both. Reads of `blocked` never return.
Reads of `slow` alternately block for READ_DELAY_S and work for 4 s, as on a failing disk.
Expected (docs/guarantees.md, "When the 30 s start"): `blocked` is reported within 30 s of its first read.
Failure: no report while `slow` delivers bytes: each delivery withdraws the negative replies for both files.
CONTROL=1 reads `slow` without a delay.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.script import get_parameter

READ_DELAY_S, DURATION_S = get_parameter("READ_DELAY_S", 7.0), get_parameter("DURATION_S", 90)

enter_namespaces()
is_control = get_parameter("CONTROL", 0)
cluster = Cluster()
files = {"blocked": generate_bytes(64 << 10, 1), "slow": generate_bytes(64 * MIB, 2)}
disk = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False)
cluster.add_holder("holder")
for name in files:
    cluster.publish_path("ocean@v1", disk.mount_point / name, "holder")
cluster.run_command("seal", "ocean@v1")
is_released, blocked_times = threading.Event(), []
started_at = time.monotonic()


def delay_read(name, offset, length):
    if name == "blocked":
        blocked_times.append(time.monotonic())
        is_released.wait()
    elif not is_control:
        phase_s = (time.monotonic() - started_at) % (READ_DELAY_S + 4)
        is_released.wait(max(0, READ_DELAY_S - phase_s))


disk.read_hook = delay_read
run = cluster.start_get("ocean@v1", "output", b"", "--download-limit", "500kB")
def has_file(event):
    return any(entry["file"] == "blocked" for entry in event["unavailable"])
def find_report():
    return next(filter(has_file, run.list_reports()), None)
while time.monotonic() < started_at + DURATION_S and not find_report() and not run.ended_at:
    time.sleep(0.2)
report = find_report()
delay_s = (report["seen_at"] if report else time.monotonic()) - blocked_times[0]
stall_count = sum(event.get("event") == "stalled" for event in run.events)
print(
    f"{'a' if report else 'NO'} report {delay_s:.1f} s after the first read of the blocked file;"
    f" {run.get_maximum('received_bytes')} bytes received, {stall_count} stalled events"
)
is_released.set()
time.sleep(0.5)
cluster.kill_server("holder")
sys.exit(int(delay_s > 30))
