"""A blocked disk is reported file by file, so the time grows with the number of files.

Trigger: every read of the only holder's disk blocks. The version has 100 files of 1 MB on that disk.
Expected: all bytes are reported within 30 s of the first blocked read.
Failure: about 8 files are tried per 5 s; the last is reported after about 80 s.
CONTROL=1 stores the same bytes in one file.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import count_reported_bytes, describe_run
from harness.script import IS_CONTROL, get_parameter

TOTAL_BYTES, FILE_COUNT = 100_000_000, 1 if IS_CONTROL else get_parameter("FILE_COUNT", 100)

enter_namespaces()
cluster = Cluster()
files = {f"{index:04}": generate_bytes(TOTAL_BYTES // FILE_COUNT, index) for index in range(FILE_COUNT)}
disk = FuseDisk(cluster.directory / "disk", files)
cluster.add_holder("holder")
for file_name in files:
    cluster.publish_path("data@v1", disk.mount_point / file_name, "holder")
cluster.run_command("seal", "data@v1")
disk.drop_page_cache()
unblocked, read_times = threading.Event(), []


def block_read(name, offset, length):
    read_times.append(time.monotonic())
    unblocked.wait()


disk.read_hook = block_read
run = cluster.start_get("data@v1", "output", None)
wait_for_runs([run], get_parameter("TIMEOUT_S", 100))
timely_bytes = max([0] + [count_reported_bytes(x) for x in run.events if x["seen_at"] <= read_times[0] + 30])
print(f"{timely_bytes} of {TOTAL_BYTES} bytes reported within 30 s: {describe_run(run, read_times[0])}")
unblocked.set()
time.sleep(1)
sys.exit(int(timely_bytes < TOTAL_BYTES))
