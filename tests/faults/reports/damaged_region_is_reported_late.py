"""A contiguous region of silent damage is reported minutes after it has been read.

Trigger: 16 MiB of a 32 MiB file on its only holder read as zeros, with unchanged size and times.
Expected: a report within 30 s of the worker's first failed verification, and then status 3 with the rest fetched.
Failure: no report for over 30 s, while the holder excludes one small pull per reconnection.
CONTROL=1 damages a single 16 KiB group.
"""

import sys
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import count_reported_bytes, describe_run
from harness.script import IS_CONTROL, get_parameter

DAMAGE_OFFSET = 4 * MIB
DAMAGED_BYTES = 16384 if IS_CONTROL else get_parameter("DAMAGED_BYTES", 16 * MIB)
TIMEOUT_S = get_parameter("TIMEOUT_S", 90)

enter_namespaces()
cluster, data = Cluster(), generate_bytes(max(32 * MIB, 2 * DAMAGED_BYTES))
stored = bytearray(data)
disk = FuseDisk(cluster.directory / "disk", {"a": stored})
cluster.add_holder("holder")
cluster.publish_path("data@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "data@v1")
stored[DAMAGE_OFFSET : DAMAGE_OFFSET + DAMAGED_BYTES] = bytes(DAMAGED_BYTES)
disk.drop_page_cache()
run, log_path = cluster.start_get("data@v1", "output", data), cluster.directory / "workers.log"
wait_until(lambda: "failed verification" in log_path.read_text() or run.list_reports(), "failed verification")
detected_at = time.monotonic()
wait_for_runs([run], TIMEOUT_S)
print(f"{log_path.read_text().count('failed verification')} failed verifications: {describe_run(run, detected_at)}")
reports = run.list_reports()
is_late = not reports or reports[0]["seen_at"] - detected_at > 30
is_ended = run.get_summary().get("state") == "unavailable"
sys.exit(int(is_late or not is_ended or count_reported_bytes(reports[-1]) != DAMAGED_BYTES))
