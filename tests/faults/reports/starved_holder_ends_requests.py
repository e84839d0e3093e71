"""A holder with 0.05% of a core ends no request, also across a restart of all schedulers.

Trigger: the holder at nice 19 shares one core with 32 busy loops, under 64 downloads. Its threads then wait for
seconds within a read, and its handshakes with the restarted schedulers take as long.
Expected: no status 3 within 70 s.
CONTROL=1 leaves out the busy loops.
"""

import collections
import subprocess
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, pin_to_cores, wait_for_runs
from harness.script import get_parameter

enter_namespaces()
cluster, data, prefix = Cluster(), generate_bytes(2 * MIB), pin_to_cores(get_parameter("CORE", 0))
cluster.add_holder("holder", prefix=[*prefix, "nice", "-n", "19"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
for _ in range(0 if get_parameter("CONTROL", 0) else 32):
    subprocess.Popen([*prefix, "sh", "-c", "while :; do :; done"])
time.sleep(1)
runs = [cluster.start_get("data@v1", f"output-{index}", data) for index in range(64)]
time.sleep(6)
for action in (cluster.kill_server, cluster.start_server):
    for name in cluster.schedulers:
        action(name)
wait_for_runs(runs, 64)
states = collections.Counter(run.get_summary().get("state", "running") for run in runs)
print(f"{dict(states)}, {sum(bool(run.list_reports()) for run in runs)} with a report")
sys.exit(int(states["unavailable"] > 0))
