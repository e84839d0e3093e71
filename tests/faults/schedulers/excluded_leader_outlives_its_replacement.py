"""An excluded leader that runs on after its replacement forms a majority with an emptied replica.

Trigger: the leader is cut off. The others are restored from a backup with lower terms, proceed by `cep recover`, replace
it, and seal a version. A follower then loses its disk. It reaches the new leader, but only the excluded one reaches it.
Expected: the version remains, and so does each removal that is acknowledged.
Failure: the empty log agrees with the excluded leader's history, which voids the reports of its replacement.
"""

import time

from harness.epochs import RecoveredCluster
from harness.packets import partition_hosts, set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes, wait_until
from harness.script import exit_with_verdict

enter_namespaces()
cluster = RecoveredCluster(has_hosts=True)
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
for _ in range(6):
    cluster.force_election()
excluded = cluster.get_leader()
others = [name for name in cluster.schedulers if name != excluded]
set_input_rules(cluster.hosts[excluded], "drop")
for name in others:
    set_input_rules(cluster.hosts[name], f"ip saddr {cluster.hosts[excluded].address} drop")
    cluster.kill_server(name)
    cluster.restore_directory(name, "backup")
for name in others:
    cluster.start_server(name)
cluster.recover("--without", excluded)
cluster.wait_until_ready(others)
(former_host,) = cluster.add_new_machines([excluded]).values()
replacement = f"{excluded}={cluster.addresses[excluded]}"
wait_until(lambda: not cluster.run_operator_command("replace-scheduler", replacement).returncode, "move")
cluster.start_server(excluded)
cluster.wait_until_ready()
cluster.wait_for_nodes("holder")
cluster.publish_file("new@v1", generate_bytes(1000, 1), "holder")

emptied = next(name for name in others if name != cluster.get_leader())
cluster.kill_server(emptied)
cluster.empty_directory(emptied)
intact_hosts = [host for name, host in cluster.hosts.items() if name != emptied]
inbound_rules = [f"ip saddr {host.address} tcp dport 7400-7402 drop" for host in intact_hosts]
set_input_rules(cluster.hosts[emptied], f"ip saddr {former_host.address} drop", *inbound_rules)
cluster.start_server(emptied)
time.sleep(3)
partition_hosts([former_host], intact_hosts)
set_input_rules(cluster.hosts[emptied], *(f"ip saddr {host.address} drop" for host in intact_hosts))
time.sleep(10)
former_config = cluster.directory / "former" / cluster.config.name
print(cluster.run_with_config(former_config, "status").stdout.split("\n\n")[:3])
client_host = Host()
set_input_rules(client_host, *(f"ip saddr {host.address} drop" for host in intact_hosts))
is_removed = not cluster.run_with_config(former_config, "rm", "base@v1", prefix=client_host.prefix).returncode

for host in (former_host, *cluster.hosts.values()):
    set_input_rules(host)
time.sleep(10)
cluster.kill_server(f"former-{excluded}")
cluster.kill_schedulers()
cluster.start_schedulers()
versions = cluster.list_versions()
is_lost = "new@v1" not in (versions or ()) or (is_removed and "base@v1" in versions)
exit_with_verdict(is_lost, f"versions {versions}; the removal was acknowledged: {is_removed}")
