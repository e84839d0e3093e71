"""Congestion alone ends requests as unavailable if the schedulers are reached over another path.

Trigger: workers share a slow link to their holder. Traffic to and from the schedulers does not cross that link,
as with `--advertise ib0` or a congested rack uplink. No process or link fails.
Expected: every request completes.
Failure: some exit with 3, with `unreachable` for the running holder, which is serving the other workers.
CONTROL=1 sends the schedulers' traffic through the same congested link.
"""

import collections
import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL, get_parameter

WORKER_COUNT, RATE = get_parameter("WORKER_COUNT", 128), get_parameter("RATE", "4mbit")
REQUEST_BYTES, TIMEOUT_S = MIB // 2, get_parameter("TIMEOUT_S", 400)

enter_namespaces()
cluster, holder_host, worker_host = Cluster(), Host(), Host()
data = generate_bytes(WORKER_COUNT * REQUEST_BYTES)
cluster.add_holder("holder", prefix=holder_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
run_shell("ip link set eth0 gso_max_segs 1", holder_host.prefix)
device, source = worker_host.device, "0.0.0.0/0" if IS_CONTROL else holder_host.address
run_shell(
    f"tc qdisc add dev {device} root handle 1: htb;"
    f"tc class add dev {device} parent 1: classid 1:1 htb rate {RATE};"
    f"tc qdisc add dev {device} parent 1:1 bfifo limit {get_parameter('QUEUE_BYTES', 64000)};"
    f"tc filter add dev {device} parent 1: protocol ip u32 match ip src {source} flowid 1:1"
)
runs = []
for offset in range(0, len(data), REQUEST_BYTES):
    options = ["--range", f"{offset}:{REQUEST_BYTES}"]
    runs.append(cluster.start_get("data@v1", f"output-{offset}", None, *options, prefix=worker_host.prefix))
wait_for_runs(runs, TIMEOUT_S)
states = collections.Counter(run.get_summary().get("state", "running") for run in runs)
received_bytes = sum(run.get_maximum("received_bytes") for run in runs)
print(f"{dict(states)}, {sum(bool(run.list_reports()) for run in runs)} with a report, {received_bytes} bytes received")
for run in [run for run in runs if run.get_summary().get("state") == "unavailable"][:3]:
    print(describe_run(run, runs[0].started_at))
sys.exit(int(states["complete"] < WORKER_COUNT))
