"""A blocked file stays unavailable after an intact copy has replaced it.

Trigger: all reads of a file block for good, until its node has listed it as timed out. The operator then puts a copy at
its path, which so has another inode. The old reads never return.
Expected: the report is withdrawn within 10 s, and the download completes.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import describe_run

enter_namespaces()
cluster, data, is_released = Cluster(), generate_bytes(4 * MIB), threading.Event()
disk = FuseDisk(cluster.directory / "disk", {"a": data}, lookup_lifetime_s=0)
cluster.add_holder("holder", "--disk-timeout=10s")
cluster.publish_path("data@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "data@v1")
disk.drop_page_cache()
disk.read_hook = lambda name, *_: name == "a" and is_released.wait() and 0
try:
    run = cluster.start_get("data@v1", "output", data, "a", "--wait-for-holders", "2m")
    wait_until(lambda: any(event.get("confirmed") for event in run.events), "confirmed report")
    disk.replace_file("a", "copy")
    replaced_at = time.monotonic()
    wait_for_runs([run], 30)
    print(describe_run(run, replaced_at))
finally:
    is_released.set()
is_complete = run.get_summary().get("state") == "complete" and run.verify_output()
withdrawals = [event for event in run.events if event.get("unavailable") == [] and event["seen_at"] > replaced_at]
sys.exit(int(not is_complete or [*withdrawals, run.get_summary()][0]["seen_at"] > replaced_at + 10))
