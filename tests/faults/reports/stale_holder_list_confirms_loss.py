"""A worker without a leader exits with 3 for bytes that a reachable node has been serving for over 30 s.

Trigger: a holder crashes during a long download. The worker then loses the schedulers, and the operator publishes
the lost bytes on the node from which the worker is downloading.
Expected: no status 3 without a leader. The download completes once the worker reaches the schedulers again.
CONTROL=1 leaves the worker's path to the schedulers intact.
"""

import sys
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, worker_host = Cluster(), generate_bytes(32 * MIB), Host()
for name in ("stable", "crashed"):
    cluster.add_holder(name, prefix=Host().prefix)
cluster.publish_parts("data@v1", data, [("stable", 0, 30 * MIB), ("crashed", 30 * MIB, len(data))])
cluster.kill_server("crashed")
run = cluster.start_get("data@v1", "output", data, "--download-limit=500kB", prefix=worker_host.prefix)
time.sleep(14)
if not IS_CONTROL:
    drop_packets(worker_host.prefix, "tcp sport 7400-7402")
path = cluster.directory / "replica"
path.write_bytes(data[30 * MIB :])
cluster.publish_path("data@v1", path, "stable", "--as=a", "--offset", 30 * MIB, "--file-size", len(data))
published_at = time.monotonic()
wait_for_runs([run], 90)
restore_packets(worker_host.prefix)
wait_for_runs([run], 60)
print(f"since the publication of the replica: {describe_run(run, published_at)}")
sys.exit(int(run.get_summary().get("state") != "complete" or not run.verify_output()))
