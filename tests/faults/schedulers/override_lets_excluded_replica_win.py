"""After `recover --without X`, an empty replica elects X.

Trigger: that of excluded_leader_overwrites_restored_majority.py.
A follower of the restored majority loses its disk before the partition ends, and then
returns empty. It waits, so the operator repeats the override without the diverged replica.
CONTROL=1 stops the diverged replica before that override.
Expected: the version that the intact survivor has remains.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(3, has_hosts=True)
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
for _ in range(4):
    cluster.force_election()
cluster.wait_for_nodes("holder")
cluster.publish_file("abandoned@v1", generate_bytes(1000, 1), "holder")
excluded = cluster.get_leader()
others = [name for name in cluster.schedulers if name != excluded]
set_input_rules(cluster.hosts[excluded], "drop")
for name in others:
    set_input_rules(cluster.hosts[name], f"ip saddr {cluster.hosts[excluded].address} drop")
    cluster.kill_server(name)
    cluster.restore_directory(name, "backup")
for name in others:
    cluster.start_server(name)
arguments = ("recover", "--without", excluded, "--accept-data-loss")
wait_until(lambda: not cluster.run_operator_command(*arguments).returncode, "override")
cluster.wait_until_ready(others)
cluster.wait_for_nodes("holder")
cluster.publish_file("new@v1", generate_bytes(1000, 2), "holder")
follower = next(name for name in others if name != cluster.get_leader())
cluster.kill_server(follower)
cluster.empty_directory(follower)
for host in cluster.hosts.values():
    set_input_rules(host)
time.sleep(3)
cluster.start_server(follower)
time.sleep(5)
result = cluster.run_command("status", check=False)
print("excluded:", excluded, "empty:", follower, result.stdout[:1200], result.stderr[:800])
if IS_CONTROL:
    cluster.kill_server(excluded)
result = cluster.run_operator_command(*arguments)
print("override:", result.returncode, result.stdout, result.stderr)
time.sleep(8)
versions = cluster.list_versions()
print(cluster.get_replica_states(), {name: cluster.processes[name].poll() for name in cluster.schedulers})
exit_with_verdict("new@v1" not in (versions or {}), f"versions {versions}")
