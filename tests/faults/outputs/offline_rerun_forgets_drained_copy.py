"""A rerun without a leader reports bytes whose only holder is healthy and was its source before.

Trigger: during a download, its holder is drained and shut down, and the worker goes on from the new copy.
The worker is killed, and is run again while the schedulers have no quorum.
Expected: the rerun pulls from the holder that it knows, and completes.
Failure: status 3, naming the retired node. The saved state has the new holder's address, but not what it holds.
CONTROL=1 drains the node before the download starts.
"""

import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, wait_for_acknowledgements
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, worker_host = Cluster(), generate_bytes(32 * MIB), Host()
cluster.add_holder("retired")
cluster.add_holder("successor")
cluster.publish_parts("data@v1", data, [("retired", 0, len(data))])
worker_host.limit_download("4mbit")
if IS_CONTROL:
    cluster.run_command("drain", "retired")
first = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_acknowledgements([first])
cluster.run_command("drain", "retired")
cluster.kill_server("retired")
retired_bytes = first.get_maximum("received_bytes")
time.sleep(25)
first.process.kill()
first.process.wait()
assert retired_bytes + MIB < first.get_maximum("received_bytes") < len(data), "no progress from the successor"
worker_host.limit_download("400mbit")
for name in cluster.schedulers[:2]:
    cluster.kill_server(name)
time.sleep(5)
rerun = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_runs([rerun], 60)
print(f"first run: {describe_run(first, first.started_at)}")
print(f"rerun: {describe_run(rerun, rerun.started_at)}", rerun.get_summary().get("error") or "")
sys.exit(int(bool(rerun.list_reports()) or not rerun.verify_output()))
