"""Requests that wait for their turn at a full route node exit with 3 after an election.

Trigger: 16 workers cannot reach the only holder, and one idle node carries 8 of them. After 30 s, MODE selects a
fault: `leader` kills the leader, `pause` pauses it, `holder` restarts the holder after 7 s, `schedulers` all
schedulers, and `election` kills the leader
while both nodes are paused for 7 s.
Expected: every download completes, because the route still works.
CONTROL=1 has only the partition.
"""

import collections
import signal
import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

WORKER_COUNT, RANGE_BYTES, MODE = 16, 4 * MIB, get_parameter("MODE", "election")

enter_namespaces()
cluster, data = Cluster(), generate_bytes(WORKER_COUNT * RANGE_BYTES)
holder_host, route_host, worker_host = Host(), Host(), Host()
add_holders(cluster, ["holder"], "--listen=0.0.0.0:7500", prefix=holder_host.prefix)
add_holders(cluster, ["route"], "--listen=0.0.0.0:7500", prefix=route_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
route_host.limit_upload("4mbit")
worker_host.partition_from(holder_host)
runs = [
    cluster.start_get(
        "data@v1", f"output-{x}", data[x : x + RANGE_BYTES], "a", f"--range={x}:{RANGE_BYTES}", prefix=worker_host.prefix
    )
    for x in range(0, len(data), RANGE_BYTES)
]
time.sleep(30)
waiting_runs = [run for run in runs if run.get_maximum("received_bytes") == 0]
assert waiting_runs and not any(run.ended_at for run in waiting_runs), "no worker waits for a route"
leader, triggered_at = cluster.get_leader(), time.monotonic()
if IS_CONTROL:
    pass
elif MODE in ("holder", "route"):
    cluster.kill_server(MODE)
    time.sleep(get_parameter("DOWNTIME_S", 7))
    cluster.start_server(MODE)
elif MODE == "pause":
    cluster.processes[leader].send_signal(signal.SIGSTOP)
else:
    paused_processes = [cluster.processes[name] for name in ("holder", "route") if MODE == "election"]
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    for name in cluster.schedulers if MODE == "schedulers" else [leader]:
        cluster.kill_server(name)
    time.sleep(get_parameter("DOWNTIME_S", 7))
    for name in cluster.schedulers if MODE == "schedulers" else []:
        cluster.start_server(name)
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)
time.sleep(15)
route_host.limit_upload("100mbit")
wait_for_runs(runs, 90)
failed_runs = [run for run in runs if not run.verify_output()]
print(dict(collections.Counter((run.get_summary().get("state"), "waiting" if run in waiting_runs else "routed") for run in runs)))
for run in failed_runs[:2]:
    print(describe_run(run, triggered_at))
sys.exit(int(bool(failed_runs)))
