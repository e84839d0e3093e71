"""A blocked file ends a request with status 3 before its node's `--disk-timeout`, or not after it.

Trigger: the only holder has `--disk-timeout 40s`. Reads of one file never return, and those of another return after 33 s.
Expected: both are reported within 30 s, unconfirmed. The second is withdrawn within 10 s of its return, and delivered. The
request for the first exits with 3, but not before 40 s.
CONTROL=1 delays no read, and expects both files.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL

DISK_TIMEOUT_S, DELAY_S = 40, 33

enter_namespaces()
cluster, is_released = Cluster(), threading.Event()
files = {"blocked": generate_bytes(20_000, 1), "slow": generate_bytes(20_000, 2)}
disk = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False)
cluster.add_holder("holder", f"--disk-timeout={DISK_TIMEOUT_S}s")
for file_name in files:
    cluster.publish_path("data@v1", disk.mount_point / file_name, "holder")
cluster.run_command("seal", "data@v1")
read_times = []


def delay_read(name, offset, length):
    read_times.append(time.monotonic())
    is_released.wait(None if name == "blocked" else max(0, read_times[0] + DELAY_S - time.monotonic()))


if not IS_CONTROL:
    disk.read_hook = delay_read
try:
    blocked, slow = runs = [cluster.start_get("data@v1", name, files[name], name) for name in files]
    wait_for_runs(runs, DISK_TIMEOUT_S + 30)
finally:
    is_released.set()
if IS_CONTROL:
    sys.exit(int(not all(run.verify_output() for run in runs)))
print(*(describe_run(run, read_times[0]) for run in runs), sep="\n")
early_reports = [[x for x in run.list_reports() if x["seen_at"] <= read_times[0] + 30] for run in runs]
is_reported = all(reports and not any(x["confirmed"] for x in reports) for reports in early_reports)
is_delivered = slow.verify_output() and slow.get_summary()["seen_at"] <= read_times[0] + DELAY_S + 10
is_final = (
    bool(blocked.get_summary())
    and blocked.process.wait(20) == 3
    and blocked.get_summary()["seen_at"] >= read_times[0] + DISK_TIMEOUT_S - 1
)
print(f"{is_reported=} {is_delivered=} {is_final=}")
sys.exit(int(not (is_reported and is_delivered and is_final)))
