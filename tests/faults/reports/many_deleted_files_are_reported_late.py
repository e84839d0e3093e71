"""A download with many deleted files takes minutes to report them, and to fetch the intact ones.

Trigger: every second one of 150,000 files of 1 kB is deleted before the request, as by a purge of scratch space.
Expected: all deleted files are reported within 30 s, and status 3 follows.
CONTROL=1 deletes as many adjacent files.
"""

import sys
import time

from harness.recorder import Cluster, enter_namespaces, run_shell, wait_for_runs
from harness.reports import count_reported_bytes, describe_run, list_events, wait_for_acknowledgements
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

FILE_COUNT, FILE_BYTES = get_parameter("FILE_COUNT", 150_000), 1000

enter_namespaces()
cluster = Cluster()
add_holders(cluster, ["holder"])
directory = cluster.directory / "memory"
run_shell(f"mkdir {directory}; mount -t tmpfs none {directory}; mkdir {directory}/files")
paths = [directory / "files" / f"{index:07}" for index in range(FILE_COUNT)]
for path in paths:
    path.write_bytes(bytes(FILE_BYTES))
cluster.publish_path("data@v1", directory / "files", "holder")
cluster.run_command("seal", "data@v1")
deleted_paths = paths[FILE_COUNT // 2 :] if IS_CONTROL else paths[1::2]
for path in deleted_paths:
    path.unlink()
time.sleep(get_parameter("DELAY_S", 0))
run = cluster.start_get("data@v1", "memory/output", b"")
wait_for_acknowledgements([run])
acknowledged_at = list_events(run, "acknowledged")[0]["seen_at"]
wait_for_runs([run], get_parameter("TIMEOUT_S", 60))
print(describe_run(run, acknowledged_at))
print("CPU time of the node and the worker:", run_shell(f"ps -o time= {cluster.processes['holder'].pid} {run.process.pid}").split())
reports = [x for x in run.list_reports() if x["seen_at"] <= acknowledged_at + 30]
sys.exit(int(len(deleted_paths) * FILE_BYTES not in map(count_reported_bytes, reports)))
