"""After a restart of the schedulers, `cep status` presents their last snapshot as the current state.

Trigger: after a snapshot, a node is forgotten, a version is removed, and another node and version are added. All three
replicas stop, and two start again with intact disks. CONTROL=1 stops two replicas, which leaves no leader either.
SNAPSHOT=0 uses the default snapshot threshold, so there is no snapshot.
Expected: the status has the committed nodes and versions, or null for values that are unknown.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
has_snapshot = get_parameter("SNAPSHOT", 1)
cluster, data = SchedulerCluster(options=["--snapshot-threshold=8KiB"] if has_snapshot else []), generate_bytes(1000)
cluster.add_holder("forgotten")
cluster.publish_file("removed@v1", data, "forgotten")
while has_snapshot and not all((cluster.directory / name / "snapshot").exists() for name in cluster.schedulers):
    cluster.download_file("removed@v1", data)
node_id = cluster.get_node_id("forgotten")
cluster.run_command("rm", "removed@v1")
cluster.kill_server("forgotten")
wait_until(lambda: not cluster.run_command("forget-node", node_id, check=False).returncode, "removal of the node")
cluster.add_holder("current")
cluster.publish_file("current@v1", data, "current")
time.sleep(2)
for name in cluster.schedulers[1:] if IS_CONTROL else cluster.schedulers:
    cluster.kill_server(name)
for name in () if IS_CONTROL else cluster.schedulers[:2]:
    cluster.start_server(name)
time.sleep(10)
status = cluster.get_status()
assert any(replica["state"] != "unreachable" for replica in status["schedulers"]), "no replica has answered"
print(cluster.run_command("status").stdout)
nodes, versions = (status[key] and [entry["name"] for entry in status[key]] for key in ("nodes", "versions"))
is_correct = nodes in (None, ["current"]) and versions in (None, ["current@v1"])
exit_with_verdict(not is_correct, f"nodes {nodes}, versions {versions}")
