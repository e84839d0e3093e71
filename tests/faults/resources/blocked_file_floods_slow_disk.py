"""One blocked file on a slow, busy disk makes the node queue a read of every other file, and list them all as untested.

Trigger: a disk with 600 files serves one read at a time in READ_S, for a download of 200 of them. One other file blocks,
and a second download asks for it.
Expected: only the blocked file is reported, and the disk reads few files that no download needs.
CONTROL=1 blocks no file.
"""

import queue
import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL, get_parameter

FILE_COUNT, NEEDED_COUNT, READ_S = 600, get_parameter("NEEDED_COUNT", 200), get_parameter("READ_S", 0.2)
BLOCKED_NAME = "z0400"

enter_namespaces()
cluster, is_released, reads, read_names = Cluster(), threading.Event(), queue.Queue(), []
names = [f"{'a' if index < NEEDED_COUNT else 'z'}{index:04}" for index in range(FILE_COUNT)]
files = {name: generate_bytes(4000, index) for index, name in enumerate(names)}
disk = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False)
cluster.add_holder("holder")
for name in files:
    cluster.publish_path("data@v1", disk.mount_point / name, "holder")
cluster.run_command("seal", "data@v1")


def serve_reads():
    while True:
        is_served = reads.get()
        is_released.wait(READ_S)
        is_served.set()


def wait_for_disk(name, *_):
    read_names.append(name)
    if name == BLOCKED_NAME and not IS_CONTROL:
        is_released.wait()
    is_served = threading.Event()
    reads.put(is_served)
    is_served.wait()


threading.Thread(target=serve_reads, daemon=True).start()
disk.read_hook = wait_for_disk
try:
    healthy = cluster.start_get("data@v1", "healthy", None, *names[:NEEDED_COUNT])
    blocked = cluster.start_get("data@v1", "blocked", None, BLOCKED_NAME)
    wait_for_runs([healthy], 3 * NEEDED_COUNT * READ_S)
    unneeded_count = sum(name.startswith("z") for name in read_names)
    print(f"healthy files: {describe_run(healthy, healthy.started_at)}")
    print(f"blocked file: {describe_run(blocked, blocked.started_at)}")
    print(f"{len(read_names)} reads, {unneeded_count} of them of files that the first download does not need")
    is_complete = healthy.get_summary().get("state") == "complete"
finally:
    is_released.set()
    time.sleep(1)
is_reported = IS_CONTROL or blocked.list_reports() and blocked.list_reports()[0]["seen_at"] < blocked.started_at + 30
sys.exit(int(not is_complete or bool(healthy.list_reports()) or not is_reported or unneeded_count > NEEDED_COUNT / 2))
