"""A disk that stalls, recovers briefly and then blocks is reported late.

Trigger: all reads of the only holder stall for 7 s, succeed for 1 s, and then block for good.
Expected: all missing bytes are reported within 30 s of the final block. CONTROL=1 omits the stall.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import count_reported_bytes, describe_run
from harness.script import IS_CONTROL, get_parameter

FILE_BYTES, FILE_COUNT = get_parameter("FILE_BYTES", 500_000), get_parameter("FILE_COUNT", 200)
STALL_S = 0 if IS_CONTROL else 7

enter_namespaces()
cluster = Cluster()
files = {f"{index:04}": generate_bytes(FILE_BYTES, index) for index in range(FILE_COUNT)}
disk = FuseDisk(cluster.directory / "disk", files)
cluster.add_holder("holder")
for start in range(0, FILE_COUNT, 100):
    link_directory = cluster.directory / f"links-{start}"
    link_directory.mkdir()
    for file_name in list(files)[start : start + 100]:
        (link_directory / file_name).symlink_to(disk.mount_point / file_name)
    cluster.publish_path("data@v1", link_directory, "holder", "--follow-external-links")
cluster.run_command("seal", "data@v1")
disk.drop_page_cache()
unblocked, read_times, blocked_times = threading.Event(), [], []


def block_read(name, offset, length):
    read_times.append(time.monotonic())
    recovered_at = read_times[0] + STALL_S
    if time.monotonic() < recovered_at + 1:
        time.sleep(max(0.3, recovered_at - time.monotonic()))
    else:
        blocked_times.append(time.monotonic())
        unblocked.wait()


disk.read_hook = block_read
run = cluster.start_get("data@v1", "output", None)
wait_for_runs([run], 75)
timely_bytes = max([0] + [count_reported_bytes(x) for x in run.events if x["seen_at"] <= blocked_times[0] + 30])
missing_bytes = FILE_BYTES * FILE_COUNT - run.get_maximum("received_bytes")
print(f"{timely_bytes} of {missing_bytes} bytes reported within 30 s: {describe_run(run, blocked_times[0])}")
unblocked.set()
time.sleep(1)
sys.exit(int(timely_bytes < missing_bytes))
