"""A confirmed `cep cancel` is undone if its record leaves the request table before the worker learns of it.

Trigger: a worker is paused (a suspended job), its request is cancelled, 100,000 other requests are registered
and end, and the worker continues.
Expected: the worker exits with 1 and state `cancelled`.
Failure: it registers again, completes, runs COMMAND and exits with 0.
CONTROL=1 leaves the other requests out.
"""

import signal
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, pin_to_cores
from harness.reports import list_events, wait_for_acknowledgements
from harness.scale import add_holders, fill_request_table
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(3, pin_to_cores(-1, -2, -3, -4)), generate_bytes(8 * MIB)
add_holders(cluster, ["holder", "dead"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
cluster.publish_parts("other@v1", data[:1000], [("dead", 0, 1000)])
cluster.kill_server("dead")
marker_path = cluster.directory / "command-has-run"
run = cluster.start_get("data@v1", "output", data, "--download-limit=1MB", "--", "touch", marker_path)
wait_for_acknowledgements([run])
run.process.send_signal(signal.SIGSTOP)
time.sleep(8)
request_id = list_events(run, "acknowledged")[0]["request_id"]
cluster.run_command("cancel", request_id)
if IS_CONTROL:
    time.sleep(65)
else:
    fill_request_table(cluster, "other@v1", 100_000)
    cluster.run_command("rm", "other@v1")
    # A registration drops the oldest ended requests.
    assert cluster.start_get("data@v1", "other-output", data).process.wait(60) == 0
    assert request_id not in cluster.run_command("requests", "--json").stdout, "the record has not been dropped"
run.process.send_signal(signal.SIGCONT)
status = run.process.wait(90)
time.sleep(0.3)
print(f"status {status}, state {run.get_summary().get('state')}, COMMAND has run: {marker_path.exists()}")
sys.exit(int(marker_path.exists()))
