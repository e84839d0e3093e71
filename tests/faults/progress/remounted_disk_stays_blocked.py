"""A file stays unavailable after its blocked file system has been replaced.

Trigger: all reads of the only holder block for good. After the report, the operator unmounts that file system lazily, and
mounts a healthy one with the same files at its path. The old reads never return.
Expected: the report is withdrawn within 10 s, and the download completes.
CONTROL=1 lets the old reads return instead.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, run_shell, wait_for_runs, wait_until
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, is_released = Cluster(), threading.Event()
files = {f"{index:02}": generate_bytes(1_000_000, index) for index in range(40)}
disk = FuseDisk(cluster.directory / "disk", files)
cluster.add_holder("holder")
for name in files:
    cluster.publish_path("data@v1", disk.mount_point / name, "holder")
cluster.run_command("seal", "data@v1")
disk.drop_page_cache()
disk.read_hook = lambda *_: is_released.wait() and 0
try:
    run = cluster.start_get("data@v1", "output", None, "--wait-for-holders", "2m")
    wait_until(run.list_reports, "report")
    if IS_CONTROL:
        is_released.set()
    else:
        FuseDisk(cluster.directory / "new-disk", files)
        run_shell(f"umount --lazy {disk.mount_point}; mount --bind {cluster.directory}/new-disk {disk.mount_point}")
    repaired_at = time.monotonic()
    wait_for_runs([run], 30)
    print(describe_run(run, repaired_at))
    is_complete = run.get_summary().get("state") == "complete" and all(
        (run.output / name).read_bytes() == files[name] for name in files
    )
finally:
    is_released.set()
withdrawals = [event for event in run.events if event.get("unavailable") == [] and event["seen_at"] > repaired_at]
sys.exit(int(not is_complete or [*withdrawals, run.get_summary()][0]["seen_at"] > repaired_at + 10))
