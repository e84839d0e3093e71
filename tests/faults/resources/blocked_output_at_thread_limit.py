"""A worker whose only data thread blocks in a write, and that can start no other, still reports and ends.

Trigger: the worker reaches its thread limit, and its writes then block. One of its two holders is dead.
Expected: the report within 30 s, a `stalled` event, and status 4 at the stall timeout of 35 s.
CONTROL=1 blocks nothing, and expects the report and status 3.
"""

import subprocess
import sys
from pathlib import Path

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, list_events, wait_for_acknowledgements
from harness.scale import add_holders, mount_blocking_filesystem
from harness.script import IS_CONTROL

LIBRARY_SOURCE = Path(__file__).parents[3] / "crates/cep/tests/cluster/thread_limit.c"

enter_namespaces()
cluster, data = Cluster(), generate_bytes(8 * MIB)
library, marker = cluster.directory / "limit.so", cluster.directory / "marker"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY_SOURCE, "-ldl"], check=True)
add_holders(cluster, ["healthy", "lost"], "--upload-limit=2MB")
cluster.publish_parts("data@v1", data, [("healthy", 0, 7 * MIB), ("lost", 7 * MIB, len(data))])
cluster.kill_server("lost")
flag_path = mount_blocking_filesystem(cluster, "disk")
prefix = ["env", f"LD_PRELOAD={library}", f"THREAD_LIMIT_MARKER={marker}"]
run = cluster.start_get("data@v1", "disk/output", data, "--stall-timeout=35", prefix=prefix)
wait_for_acknowledgements([run])
marker.touch()
flag_path.write_text("" if IS_CONTROL else "write")
wait_for_runs([run], 55)
print(describe_run(run, run.started_at))
state = run.get_summary().get("state")
is_reported = any(report["seen_at"] - run.started_at <= 30 for report in run.list_reports())
has_ended = state == "unavailable" if IS_CONTROL else state == "retry" and list_events(run, "stalled")
flag_path.unlink()
sys.exit(int(not (is_reported and has_ended)))
