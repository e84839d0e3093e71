"""A blocked output disk stops neither reports, nor `stalled` events, nor the stall timeout.

Trigger: the writes of one download block, and the syncs of another. The first also needs a killed holder.
Expected: the report within 30 s. Both downloads announce a stall, and exit with 4 at the stall timeout of 35 s.
CONTROL=1 blocks nothing, and expects the report and the statuses 3 and 0.
"""

import sys

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, list_events, wait_for_acknowledgements
from harness.scale import add_holders, mount_blocking_filesystem
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(), generate_bytes(8 * MIB)
add_holders(cluster, ["healthy", "lost"], "--upload-limit=2MB")
cluster.publish_parts("write@v1", data, [("healthy", 0, 7 * MIB), ("lost", 7 * MIB, len(data))])
cluster.publish_parts("fsync@v1", data, [("healthy", 0, len(data))])
cluster.kill_server("lost")
flag_paths = {name: mount_blocking_filesystem(cluster, name) for name in ("write", "fsync")}
runs = [cluster.start_get(f"{name}@v1", f"{name}/output", data, "--stall-timeout=35") for name in flag_paths]
wait_for_acknowledgements(runs)
for name, path in flag_paths.items():
    path.write_text("" if IS_CONTROL else name)
wait_for_runs(runs, 55)
for run in runs:
    print(describe_run(run, run.started_at))
states = [run.get_summary().get("state") for run in runs]
is_reported = any(report["seen_at"] - runs[0].started_at <= 30 for report in runs[0].list_reports())
has_stalled = states == ["retry", "retry"] and all(list_events(run, "stalled") for run in runs)
for path in flag_paths.values():
    path.unlink()
sys.exit(int(not (is_reported and (states == ["unavailable", "complete"] if IS_CONTROL else has_stalled))))
