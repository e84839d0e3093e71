"""Workers that have no route at all wait for each other's useless stages.

Trigger: the data port of the only holder drops all packets, and it still reaches the schedulers (MODE=holder), or the
workers' host is cut off from all nodes (MODE=workers). WORKER_COUNT workers request disjoint ranges.
Expected: an unconfirmed report within 30 s, and status 4 at the stall timeout of 60 s with the ranges, whatever routes are tried.
CONTROL=1 starts 4 workers.
"""

import collections
import sys

from harness.packets import drop_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, pin_to_cores, wait_for_runs
from harness.reports import describe_run, is_cut_off_in_time
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

WORKER_COUNT = 4 if IS_CONTROL else get_parameter("WORKER_COUNT", 96)

enter_namespaces()
cluster, data = Cluster(), generate_bytes(MIB) * WORKER_COUNT
holder_host, route_host, worker_host = Host(), Host(), Host()
add_holders(cluster, ["holder"], "--listen=0.0.0.0:7500", prefix=holder_host.prefix)
add_holders(cluster, [f"idle-{index}" for index in range(get_parameter("IDLE_COUNT", 2))], prefix=route_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
if get_parameter("MODE", "holder") == "holder":
    drop_packets(holder_host.prefix, "tcp dport 7500")
else:
    worker_host.partition_from(holder_host)
    worker_host.partition_from(route_host)
prefix = [*worker_host.prefix, *pin_to_cores(-4, -5, -6)]
runs = [
    cluster.start_get("data@v1", f"output-{x}", b"", "a", f"--range={x}:{MIB}", "--stall-timeout=60s", prefix=prefix)
    for x in range(0, len(data), MIB)
]
wait_for_runs(runs, get_parameter("TIMEOUT_S", 150))
states = collections.Counter(run.get_summary().get("state", "running") for run in runs)
print(dict(states), "durations:", sorted(round(run.get_duration()) for run in runs)[:: max(1, WORKER_COUNT // 12)])
slowest_run = max(runs, key=lambda run: (not is_cut_off_in_time(run, 60), run.get_duration()))
print(describe_run(slowest_run, slowest_run.started_at), slowest_run.get_summary().get("error"))
sys.exit(int(not all(is_cut_off_in_time(run, 60) for run in runs)))
