"""Beyond its connection limit, a healthy node is reported as `unreachable` by most of its workers.

Trigger: plain use. 300 workers want disjoint ranges of one holder with a slow link and 96 descriptors, so 48
connections. That is the ratio of 3,200 workers to a hard limit of 1,024.
Expected: "the least recently used one is closed", which costs only time.
Failure: the node closes connections whose pulls wait for its link, and unfinished handshakes. Each closure is a
failed pull, after which heartbeats no longer count, and the probing pull is closed in the same way.
CONTROL=1 gives the node 4,096 descriptors.
"""

import sys

from harness.recorder import Cluster, Host, check_runs, enter_namespaces, generate_bytes, pin_to_cores, wait_for_runs
from harness.scale import add_holders
from harness.script import IS_CONTROL

WORKER_COUNT, RANGE_BYTES = 300, 150_000

enter_namespaces()
cluster, host, data = Cluster(), Host(), generate_bytes(WORKER_COUNT * RANGE_BYTES)
add_holders(cluster, ["holder"], prefix=[*host.prefix, "prlimit", f"--nofile={4096 if IS_CONTROL else 96}"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
host.limit_upload("4mbit")
runs, prefix = [], pin_to_cores(-4, -5, -6)
for offset in range(0, len(data), RANGE_BYTES):
    expected, option = data[offset : offset + RANGE_BYTES], f"--range={offset}:{RANGE_BYTES}"
    runs.append(cluster.start_get("data@v1", f"output-{offset}", expected, option, prefix=prefix))
wait_for_runs(runs, 240)
violations = check_runs("workers", cluster, runs)
sys.exit(int(bool(violations["false_report"] or violations["incomplete"])))
