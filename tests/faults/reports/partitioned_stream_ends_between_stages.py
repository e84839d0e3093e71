"""A stream that could be served through another holder ends as unavailable between two stages.

Trigger: workers are cut off from a rack of 3 nodes, of which 1, 2 or 3 hold their version. They reach the schedulers
and four other nodes, which reach the rack. Each streams 24 MiB with a window of 4 MiB; no consumer blocks.
Expected: every stream completes; the other nodes carry the bytes.
Failure: status 3 for several. Each stage covers one window, and the next can start over 8 s later.
CONTROL=1 gives each version one holder, and cuts the workers off from that node only.
"""

import sys
import threading

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL

RACK_NODE_COUNT, STREAM_COUNT = 1 if IS_CONTROL else 3, 9

enter_namespaces()
cluster, data = Cluster(), generate_bytes(24 * MIB)
rack_hosts = {f"rack-{index}": Host() for index in range(RACK_NODE_COUNT)}
for name, host in rack_hosts.items():
    cluster.add_holder(name, prefix=host.prefix)
for index in range(4):
    cluster.add_holder(f"other-{index}")
runs = []
for index in range(STREAM_COUNT):
    holder_names = list(rack_hosts)[: 1 + index % 3]
    cluster.publish_parts(f"data@v{index}", data, [(name, 0, len(data)) for name in holder_names])
for index in range(STREAM_COUNT):
    worker_host = Host()
    for host in rack_hosts.values():
        worker_host.partition_from(host)
    runs.append(start_stream(cluster, f"data@v{index}", data, "--window", "4MiB", prefix=worker_host.prefix))
    threading.Thread(target=runs[-1].process.stdout.raw.readall, daemon=True).start()
wait_for_runs(runs, 300)
states = [run.get_summary().get("state") for run in runs]
for run in runs:
    print(describe_run(run, run.started_at)[:100])
sys.exit(int(set(states) != {"complete"}))
