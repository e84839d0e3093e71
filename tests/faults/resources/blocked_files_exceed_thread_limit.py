"""More blocked files than it has threads make a node refuse a healthy file of the same version and file system.

Trigger: reads of 300 files block, and workers request them until the node has no thread left for that file system.
A limit of 2,048 descriptors leaves it 256 such threads. Without one, the same takes over 2,000 files.
Expected: another file there, whose reads succeed, is still delivered.
Failure: it is reported as unavailable.
CONTROL=1 blocks 5 files.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.script import IS_CONTROL

BLOCKED_COUNT = 5 if IS_CONTROL else 300

enter_namespaces()
cluster = Cluster()
blocked_names = [f"{index:03}" for index in range(BLOCKED_COUNT)]
files = {name: generate_bytes(20_000, index) for index, name in enumerate([*blocked_names, "healthy"])}
disk = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False)
cluster.add_holder("holder", prefix=["prlimit", "--nofile=2048"])
for file_name in files:
    cluster.publish_path("data@v1", disk.mount_point / file_name, "holder")
cluster.run_command("seal", "data@v1")
unblocked, blocked_reads = threading.Event(), []


def block_read(name, offset, length):
    if name != "healthy":
        blocked_reads.append(name)
        unblocked.wait()


disk.read_hook = block_read
try:
    for start in range(0, BLOCKED_COUNT, 5):
        cluster.start_get("data@v1", f"blocked-{start}", None, *blocked_names[start : start + 5], "--wait-for-holders", "2m")
    wait_until(lambda: len(blocked_reads) >= min(BLOCKED_COUNT, 241), "blocked reads")
    time.sleep(5)
    run = cluster.start_get("data@v1", "output", files["healthy"], "healthy")
    wait_for_runs([run], 30)
    is_delivered = bool(run.get_summary()) and run.process.wait(20) == 0 and run.verify_output()
finally:
    unblocked.set()
time.sleep(1)
print(f"{len(blocked_reads)} blocked reads; delivered: {is_delivered}; reports: {len(run.list_reports())}")
sys.exit(int(not is_delivered))
