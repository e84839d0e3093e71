"""A version that is sealed while its node's disk is full is neither served nor reported.

Trigger: the file system of the node's data directory fills between `cep publish` and `cep seal`.
Expected: the seal fails, or the bytes are served, or they are reported as unavailable within 30 s.
Failure: the seal exits with 0 without a warning. `cep get` receives nothing, reports nothing, and gives the
stall reason `queued`, although it is the only request. `cep status` counts every byte as unavailable.
CONTROL=1 leaves the space free.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes, run_shell, wait_for_runs
from harness.script import IS_CONTROL, get_parameter

enter_environment()
cluster = Cluster()
node_directory = cluster.directory / "holder"
run_shell(f"mkdir {node_directory}; mount -t tmpfs -o size=8m tmpfs {node_directory}")
cluster.add_holder("holder")
data = generate_bytes(10 << 20)
cluster.publish_path("ocean@v1", cluster.write_file("thetao.bin", data), "holder")
if not IS_CONTROL:
    run_shell(f"cat /dev/zero > {node_directory}/filler 2> /dev/null || true")
if cluster.run_logged("seal", "ocean@v1")[0]:
    sys.exit(2 if IS_CONTROL else 0)

run = cluster.start_get("ocean@v1", "output", data)
wait_for_runs([run], get_parameter("DURATION_S", 45))
stall_reasons = {event["reason"] for event in run.events if event.get("event") == "stalled"}
print(
    f"after {run.get_duration():.0f} s: state {run.get_summary().get('state')},"
    f" {run.get_maximum('received_bytes')} bytes, {len(run.list_reports())} reports, stall reasons {stall_reasons}"
)
print("status:", cluster.get_status()["versions"])
is_reported = any(report["seen_at"] - run.started_at <= 30 for report in run.list_reports())
sys.exit(0 if is_reported or run.verify_output() else 1)
