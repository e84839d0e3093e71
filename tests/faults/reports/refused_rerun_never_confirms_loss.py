"""A rerun that the leader refuses prints `acknowledged`, and then neither confirms its loss nor names the limit.

Trigger: a download exits with 3, the request table fills with 512,000 active requests, and the download is run again.
Expected: status 3, or status 4 with a message that names the limit (L1, L4).
A further rerun with `--wait-for-holders` outlasts the refusal, and completes once the holder returns.
CONTROL=1 leaves the table empty.
"""

import sys

from harness.recorder import Cluster, enter_namespaces, generate_bytes, pin_to_cores, wait_for_runs
from harness.reports import describe_run, list_events
from harness.scale import fill_request_table
from harness.script import IS_CONTROL, get_parameter

enter_namespaces()
cluster, data = Cluster(3, pin_to_cores(-1, -2, -3, -4)), generate_bytes(1000)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
cluster.kill_server("holder")
assert cluster.start_get("data@v1", "output", data).process.wait(90) == 3, "the first run has not exited with 3"
if not IS_CONTROL:
    fill_request_table(cluster, "data@v1")
run = cluster.start_get("data@v1", "output", data)
wait_for_runs([run], 75)
assert cluster.get_leader(), "no leader"
listing = cluster.run_command("requests", "--json").stdout
are_listed = [event["request_id"] in listing for event in list_events(run, "acknowledged")]
print(f"acknowledged ID is listed: {are_listed}; {describe_run(run, run.started_at)}")
if get_parameter("VARIANT", "") == "acknowledgement":
    sys.exit(int(bool(are_listed) != IS_CONTROL or not all(are_listed)))
if run.get_summary().get("state") != "unavailable" and "512000 active requests" not in str(run.get_summary().get("error")):
    sys.exit(1)
run.process.wait(30)
run = cluster.start_get("data@v1", "output", data, "--wait-for-holders=5m")
wait_for_runs([run], 45)
cluster.start_server("holder")
wait_for_runs([run], 60)
print(describe_run(run, run.started_at))
sys.exit(int(not run.verify_output()))
