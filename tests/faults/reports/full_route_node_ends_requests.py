"""Requests that need a route exit with 3 while the node that can route them is at its limit of stages.

Trigger: 24 workers with disjoint ranges cannot reach the only holder. One idle node reaches both sides.
Expected: "A worker that cannot reach the only holder is served through another holder", in turn if necessary.
CONTROL=1 starts 4 workers.
"""

import collections
import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

WORKER_COUNT = 4 if IS_CONTROL else get_parameter("WORKER_COUNT", 24)
RANGE_BYTES = 8 * MIB

enter_namespaces()
cluster, data = Cluster(), generate_bytes(WORKER_COUNT * RANGE_BYTES)
holder_host, route_host, worker_host = Host(), Host(), Host()
add_holders(cluster, ["holder"], prefix=holder_host.prefix)
add_holders(cluster, ["route"], prefix=route_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
route_host.limit_upload("16mbit")
worker_host.partition_from(holder_host)
runs = [
    cluster.start_get(
        "data@v1", f"output-{x}", data[x : x + RANGE_BYTES], "a", f"--range={x}:{RANGE_BYTES}", prefix=worker_host.prefix
    )
    for x in range(0, len(data), RANGE_BYTES)
]
wait_for_runs(runs, 300)
failed_runs = [run for run in runs if not run.verify_output()]
print(dict(collections.Counter(run.get_summary().get("state") for run in runs)))
for run in failed_runs[:3]:
    print(describe_run(run, run.started_at))
sys.exit(int(bool(failed_runs)))
