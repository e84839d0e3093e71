"""A file that is deleted on a node with many files is not reported within 30 s.

Trigger: the only holder has 60,000 files. While a stream's consumer blocks, 12 files beyond its window are deleted.
Expected: "A loss is reported within 30 s, also beyond the window".
CONTROL=1 publishes 3,000 files.
"""

import sys
import time

from harness.recorder import Cluster, enter_namespaces, run_shell
from harness.reports import count_reported_bytes, describe_run, start_stream, wait_for_acknowledgements
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

FILE_COUNT, FILE_BYTES, LOST_FILE_COUNT = 3000 if IS_CONTROL else 60_000, 1024, 12

enter_namespaces()
cluster = Cluster()
add_holders(cluster, ["holder"])
directory = cluster.directory / "files"
run_shell(f"mkdir {directory}; mount -t tmpfs none {directory}")
paths = [directory / f"{index:06}" for index in range(FILE_COUNT)]
for path in paths:
    path.write_bytes(bytes(FILE_BYTES))
cluster.publish_path("data@v1", directory, "holder")
cluster.run_command("seal", "data@v1")
run = start_stream(cluster, "data@v1", b"", "--window=256KiB")
wait_for_acknowledgements([run])
time.sleep(5)
for path in paths[-1 : 1500 : -(FILE_COUNT - 1500) // LOST_FILE_COUNT]:
    path.unlink()
deleted_at, delay_s = time.monotonic(), None
while delay_s is None and time.monotonic() < deleted_at + get_parameter("TIMEOUT_S", 35):
    time.sleep(0.5)
    reports = [x for x in run.list_reports() if count_reported_bytes(x) == LOST_FILE_COUNT * FILE_BYTES]
    delay_s = reports[0]["seen_at"] - deleted_at if reports else None
print(describe_run(run, deleted_at))
sys.exit(int(delay_s is None or delay_s > 30))
