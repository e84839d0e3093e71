"""A request that another node could carry ends as unavailable if its bytes have many replicas.

Trigger: a download and a stream are cut off from all 16 holders of their version. They reach the schedulers and two
other nodes, which reach those holders.
Expected: both complete through the other nodes.
Failure: status 3, while the leader still assigns one replica after another. CONTROL=1 uses one holder.
"""

import os
import sys
import threading

from harness.recorder import Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL

HOLDER_COUNT = 1 if IS_CONTROL else 16

enter_namespaces()
os.environ["TOKIO_WORKER_THREADS"] = "1"
cluster, data, worker_host = Cluster(), generate_bytes(10_000), Host()
holder_names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
for name in holder_names:
    host = Host()
    cluster.add_holder(name, prefix=host.prefix)
    worker_host.partition_from(host)
for index in range(2):
    cluster.add_holder(f"other-{index}")
for version in ("data@v1", "data@v2"):
    cluster.publish_parts(version, data, [(name, 0, len(data)) for name in holder_names])
download = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
stream = start_stream(cluster, "data@v2", data, prefix=worker_host.prefix)
threading.Thread(target=stream.process.stdout.raw.readall, daemon=True).start()
wait_for_runs(cluster.runs, 120)
for run in cluster.runs:
    print(describe_run(run, run.started_at))
is_complete = all(run.get_summary().get("state") == "complete" for run in cluster.runs)
sys.exit(int(not (is_complete and download.verify_output())))
