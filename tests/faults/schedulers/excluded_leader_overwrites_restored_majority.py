"""A leader that was cut off during a restore erases what the two other replicas have committed since.

Trigger: the leader is partitioned. The others are restored from backups, proceed by `cep recover`, and seal
versions. The partition ends; nobody starts the excluded replica. CONTROL=1 restarts it on its disk first.
IS_FOLLOWER=1 cuts off a follower instead.
Expected: the versions that were sealed after the override remain.
Failure: Append and InstallSnapshot carry no history, and the former leader has the higher term.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
threshold = get_parameter("SNAPSHOT_THRESHOLD", "8MiB")
cluster = SchedulerCluster(3, [f"--snapshot-threshold={threshold}"], has_hosts=True)
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
for index in range(4):
    cluster.force_election()
    cluster.wait_for_nodes("holder")
    cluster.publish_file(f"abandoned@v{index}", generate_bytes(1000, index), "holder")
is_follower = bool(get_parameter("IS_FOLLOWER", 0))
leader = cluster.get_leader()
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
confirmed = ["new@v1", "new@v2"]
for seed, version in enumerate(confirmed):
    cluster.publish_file(version, generate_bytes(1000, 10 + seed), "holder")
print("before:", cluster.get_replica_states(), cluster.list_versions())
if IS_CONTROL:
    cluster.kill_server(excluded)
    cluster.start_server(excluded)
for host in cluster.hosts.values():
    set_input_rules(host)
time.sleep(12)
listings = [cluster.list_versions()]
print("after:", cluster.get_replica_states(), listings[0])
for name in cluster.schedulers:
    if cluster.processes[name].poll() is not None:
        print(name, "has exited:", cluster.read_log(name, 2))
cluster.kill_schedulers()
for name in cluster.schedulers:
    cluster.start_server(name)
listings.append(cluster.list_versions())
archives = [str(x.relative_to(cluster.directory)) for x in cluster.directory.glob("*/diverged.*")]
print("after a restart of all:", cluster.get_replica_states(), listings[1], "archives", archives)
exit_with_verdict(any(x not in (listing or {}) for x in confirmed for listing in listings), f"confirmed {confirmed}")
