"""After a rebuild, nodes and workers use the former majority of schedulers, which was only partitioned.

Trigger: two replicas are cut off from the third, and elect a leader. The operator gives them up, rebuilds them on new
machines, and runs `cep recover`. A node, and a download that waits for its holder, see the new leader. The new cluster
stops, and both restart with their former configurations.
Expected: the former majority gets no publication, seal or request from them, and its status names the cause. When the
partition ends, the former machines never lead again, and the versions of the new cluster remain.
"""

import subprocess
import time

from harness.epochs import RecoveredCluster
from harness.packets import partition_hosts, set_input_rules
from harness.recorder import BRIDGE_ADDRESS, enter_namespaces, generate_bytes, wait_until
from harness.schedulers import wait_for_acknowledgement
from harness.script import exit_with_verdict

enter_namespaces()
cluster, data, violations = RecoveredCluster(has_hosts=True), generate_bytes(100_000), []
cluster.add_holder("holder")
cluster.add_holder("stopped")
cluster.publish_file("base@v1", data, "stopped")
cluster.kill_server("stopped")
survivor = cluster.get_leader()
lost = [name for name in cluster.schedulers if name != survivor]
former_hosts = cluster.add_new_machines(lost)
former_config = cluster.directory / "former" / cluster.config.name
partition_hosts(list(former_hosts.values()), list(cluster.hosts.values()))
cluster.kill_server(survivor)
wait_until(lambda: not cluster.run_with_config(former_config, "ls").returncode, "leader of the former majority")
time.sleep(3)

cluster.start_schedulers()
result = cluster.run_operator_command("recover", "--accept-data-loss")
print("recover:", result.returncode, result.stdout, result.stderr)
# The node still has the former addresses, and a session with the former leader.
cluster.wait_for_nodes("holder")
cluster.publish_file("new@v1", data, "holder")
run = cluster.start_get("base@v1", "output", data, "--wait-for-holders=10m")
wait_for_acknowledgement(run)
run.process.kill()


def count_client_connections(name: str) -> int:
    command = [*cluster.hosts[name].prefix, "ss", "-Htn", "state", "established", "dst", BRIDGE_ADDRESS]
    return len(subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines())


# The node has a session, a standby connection, and one connection to each replica for its heartbeats.
wait_until(lambda: sum(map(count_client_connections, cluster.schedulers)) >= 5, "heartbeats to the new machines")

cluster.kill_schedulers()
cluster.kill_server("holder")
former_directory = str(former_config.parent)
cluster.commands["holder"] = [str(x).replace(str(cluster.config.parent), former_directory) for x in cluster.commands["holder"]]
cluster.start_server("holder")
time.sleep(3)
source = cluster.directory / "new@v1.source"
result = cluster.run_with_config(former_config, "publish", "lost@v1", source, "--node", cluster.directory / "holder")
print("publish:", result.returncode, result.stderr)
if result.returncode != 4 or "cep recover" not in result.stderr:
    violations.append(f"the publication has status {result.returncode}")
cluster.run_with_config(former_config, "get", "base@v1", "--output", cluster.directory / "output", "--timeout=12s")
requests = cluster.run_with_config(former_config, "requests", "--json").stdout
if requests.strip() != "[]":
    violations.append(f"the former majority has the requests {requests}")
status = cluster.run_with_config(former_config, "status").stdout
print(status)
if "has seen epoch" not in status or any(x.startswith("holder") and "alive" in x for x in status.splitlines()):
    violations.append("the former majority does not show that the node refuses it")

cluster.start_schedulers()
for host in (*former_hosts.values(), *cluster.hosts.values()):
    set_input_rules(host)
deadline = time.monotonic() + 20
while time.monotonic() < deadline:
    for name in former_hosts:
        if cluster.processes[name].poll() is not None:
            print(name, "has exited; starting it again")
            cluster.start_server(name)
    time.sleep(0.5)
status = cluster.run_with_config(former_config, "status").stdout
print(status)
if sum(x.startswith(tuple(lost)) and "recovering" in x for x in status.splitlines()) != len(lost):
    violations.append("a former machine takes part in Raft")
cluster.wait_for_nodes("holder")
if sorted(cluster.list_versions() or ()) != ["base@v1", "new@v1"] or cluster.download_file("new@v1", data) != (0, True):
    violations.append(f"the new cluster has {cluster.list_versions()}")
exit_with_verdict(bool(violations), f"violations {violations}")
