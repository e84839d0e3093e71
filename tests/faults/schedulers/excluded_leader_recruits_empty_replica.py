"""An excluded leader forms a majority with a replica that has lost its disk.

Trigger: that of excluded_leader_overwrites_restored_majority.py.
After the partition has ended, one follower of the restored majority restarts with an empty
directory. CONTROL=1 restarts it on its disk.
Expected: the versions that were sealed after the override remain.
Failure: the empty history diverges from neither side, so the replica follows the excluded leader's higher term.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster = SchedulerCluster(3, has_hosts=True)
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
for _ in range(4):
    cluster.force_election()
cluster.wait_for_nodes("holder")
cluster.publish_file("abandoned@v1", generate_bytes(1000, 1), "holder")
leader, is_follower = cluster.get_leader(), bool(get_parameter("IS_FOLLOWER", 0))
excluded = next(name for name in cluster.schedulers if (name != leader) == is_follower)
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
for host in cluster.hosts.values():
    set_input_rules(host)
time.sleep(8)
print("excluded:", excluded, "after the partition:", cluster.list_versions())
print(cluster.run_command("status", check=False).stdout[:500])
cluster.kill_server(follower)
if not IS_CONTROL:
    cluster.empty_directory(follower)
cluster.start_server(follower)
time.sleep(12)
versions = cluster.list_versions()
print(f"after the restart of {follower}:", cluster.get_replica_states())
if versions is None:
    # The empty replica waits for the excluded one, which must return with an empty directory.
    cluster.kill_server(excluded)
    cluster.empty_directory(excluded)
    cluster.start_server(excluded)
    versions = cluster.list_versions()
exit_with_verdict("new@v1" not in (versions or {}), f"versions {versions}")
