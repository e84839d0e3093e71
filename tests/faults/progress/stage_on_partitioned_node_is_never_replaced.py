"""A worker that cannot reach the only holder exits with 3, although other nodes could carry the bytes.

Trigger: the link between racks A and B fails. The holder is in A. The workers and 2 nodes are in B. 4 nodes and
the schedulers are elsewhere, and reach both racks. Each worker downloads its own version.
Expected: every download completes through one of the 4 nodes.
Failure: status 3 for each worker whose stage was placed on a node of rack B. That stage is never replaced.
CONTROL=1 cuts only the workers off from the holder.
"""

import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

WORKER_COUNT = 6

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
holder_host, neighbor_host = Host(), Host()
add_holders(cluster, ["holder"], prefix=holder_host.prefix)
add_holders(cluster, ["neighbor-0", "neighbor-1"], prefix=neighbor_host.prefix)
add_holders(cluster, [f"other-{index}" for index in range(4)])
for index in range(WORKER_COUNT):
    cluster.publish_parts(f"data@v{index}", data, [("holder", 0, len(data))])
if not IS_CONTROL:
    neighbor_host.partition_from(holder_host)
runs, options = [], get_parameter("GET_OPTIONS", "").split()
for index in range(WORKER_COUNT):
    worker_host = Host()
    worker_host.partition_from(holder_host)
    runs.append(cluster.start_get(f"data@v{index}", f"output-{index}", data, *options, prefix=worker_host.prefix))
wait_for_runs(runs, 150)
for run in runs:
    print(describe_run(run, run.started_at))
sys.exit(int(not all(run.verify_output() for run in runs)))
