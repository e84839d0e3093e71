"""A download does not report a sector whose reads fail slowly.

Trigger: reads of one sector of the only copy fail with EIO after DELAY_S, 7 s by default, as on a hard disk. In the
control, they fail at once.
Expected: a report within 30 s of the first read of that sector.
Failure: no report for much longer.
"""

import threading
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

DELAY_S, SECTOR_OFFSET = 0 if IS_CONTROL else get_parameter("DELAY_S", 7), 2 * MIB
cluster = start_cluster("holder")
data = generate_bytes(32 * MIB)
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": data}, bool(get_parameter("PAGE_CACHE", 0)))
cluster.publish_path("ocean@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "ocean@v1")
disk.drop_page_cache()
is_released, read_times = threading.Event(), []


def fail_read(_name, offset, length):
    if offset <= SECTOR_OFFSET < offset + length:
        read_times.append(time.monotonic())
        is_released.wait(DELAY_S)
        return 5
    return 0


disk.read_hook = fail_read
run = cluster.start_get("ocean@v1", "output", data, *get_parameter("GET_OPTIONS", "").split())
try:
    wait_for_runs([run], get_parameter("DURATION_S", 45))
finally:
    events = list(run.events)
    is_released.set()
for event in events:
    if event.get("event") != "progress":
        print(f"{event['seen_at'] - read_times[0]:.1f} s: {str(event)[:250]}")
print(f"{len(read_times)} reads of the sector; received {run.get_maximum('received_bytes')} of {len(data)} bytes")
delays = [event["seen_at"] - read_times[0] for event in events if event.get("unavailable")]
exit_with_verdict(not delays or delays[0] > 30, f"delays of the reports: {delays}")
