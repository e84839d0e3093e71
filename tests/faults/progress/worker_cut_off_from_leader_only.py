"""A worker that reaches both followers and the holder, but not the leader, can make no request.

Trigger: all packets between one worker and the leader are dropped. Everything else is healthy.
Expected: "no `retry` after 12 s with a reachable majority".
Failure: status 4 after 20 s, for as long as the partition lasts, because followers only name the leader.
CONTROL=1 cuts the worker off from a follower.
"""

import sys

from harness.packets import drop_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, worker_host = Cluster(), generate_bytes(4 * MIB), Host()
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
port = 7400 + (cluster.schedulers.index(cluster.get_leader()) + IS_CONTROL) % len(cluster.schedulers)
drop_packets(worker_host.prefix, f"tcp sport {port}")
run = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_runs([run], 60)
print(describe_run(run, run.started_at), run.get_summary().get("error") or "")
sys.exit(int(not run.verify_output()))
