"""A healthy node at its connection limit answers no ping, so a further worker reports it.

Trigger: 50 slow downloads fill the 48 connections of a node with 96 descriptors. A further worker needs 100 kB.
FAULT=replica: the host of a second replica drops all packets. FAULT=schedulers: the full node reaches no scheduler.
FAULT=none: no fault. CONTROL=1 gives the node 4,096 descriptors.
"""

import sys
import time

from harness.packets import drop_packets
from harness.recorder import Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import describe_run
from harness.script import IS_CONTROL, get_parameter

FAULT, WORKER_COUNT, RANGE_BYTES = get_parameter("FAULT", "replica"), 50, 1_500_000

enter_namespaces()
cluster, host, other_host, data = Cluster(), Host(), Host(), generate_bytes(WORKER_COUNT * RANGE_BYTES)
cluster.add_holder("holder", prefix=[*host.prefix, "prlimit", f"--nofile={4096 if IS_CONTROL else 96}"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
small_data, holders = generate_bytes(100_000, 1), ["holder"]
if FAULT == "replica":
    cluster.add_holder("other", prefix=other_host.prefix)
    holders.append("other")
cluster.publish_parts("small@v1", small_data, [(x, 0, len(small_data)) for x in holders])
background_runs = [
    cluster.start_get("data@v1", f"output-{x}", b"", f"--range={x}:{RANGE_BYTES}", "--download-limit=10kB", "--no-relay")
    for x in range(0, len(data), RANGE_BYTES)
]
wait_until(lambda: sum(x.get_maximum("received_bytes") > 0 for x in background_runs) >= 47, "progress")
if FAULT == "replica":
    drop_packets(other_host.prefix, "meta l4proto tcp")
elif FAULT == "schedulers":
    drop_packets(host.prefix, "tcp dport 7400-7402", hook="output")
origin = time.monotonic()
runs = [
    cluster.start_get("small@v1", f"small-{x}", small_data[x : x + 25_000], f"--range={x}:25000", "--no-relay")
    for x in range(0, len(small_data), 25_000)
]
wait_for_runs(runs, 70)
for run in runs:
    print(describe_run(run, origin), run.get_summary().get("error"))
print("background workers with a report:", sum(bool(x.list_reports()) for x in background_runs))
sys.exit(int(any(run.list_reports() for run in runs)))
