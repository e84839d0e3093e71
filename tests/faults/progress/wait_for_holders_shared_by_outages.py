"""`--wait-for-holders` does not wait for a holder whose outage overlaps an earlier one.

Trigger: `--wait-for-holders 45`. holder-0 is down from 0 s to 58 s, and holder-1 from 32 s to 80 s. They are
reported at about 20 s and 52 s, so each returns within the wait. CONTROL=1 leaves holder-0 running.
Expected: status 0.
Failure: status 3 at 65 s, 13 s after the report of holder-1. The wait counts from the first report.
"""

import time

from harness.downloads import start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
cluster.add_holder("holder-1", "--upload-limit", "100KiB")
expected = generate_bytes(5 * MIB)
cluster.publish_parts("ocean@v1", expected, [("holder-0", 0, MIB), ("holder-1", MIB, len(expected))])
steps = [(32, cluster.kill_server, "holder-1"), (80, cluster.start_server, "holder-1")]
if not IS_CONTROL:
    cluster.kill_server("holder-0")
    steps.insert(1, (58, cluster.start_server, "holder-0"))
run = cluster.start_get("ocean@v1", "output", expected, "--wait-for-holders", 45)
for time_s, action, name in steps:
    time.sleep(run.started_at + time_s - time.monotonic())
    action(name)
wait_for_runs([run], 90)
status = run.process.wait(10)
print("reports:", [(round(event["seen_at"] - run.started_at), event["nodes"]) for event in run.list_reports()])
exit_with_verdict(status != 0, f"status {status} after {run.get_duration():.0f} s")
