"""Every kind of reader reaches a node whose `--advertise` name is stale from its start.

Trigger: the name of `taken` has the address of the node `other`, and that of `silent` an address without a host.
Expected: downloads and copies succeed, also under a new leader, and the status shows the name once it is right.
"""

import time

from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_until
from harness.script import exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("target")
hosts = {name: Host() for name in ("other", "taken", "silent")}
hosts_path = cluster.directory / "hosts"
hosts_path.write_text(f"{hosts['other'].address} other taken\n10.88.7.9 silent\n")
run_shell(f"mount --bind {hosts_path} /etc/hosts")
contents = {name: generate_bytes((index + 1) * MIB) for index, name in enumerate(hosts)}
for name, host in hosts.items():
    cluster.add_holder(name, "--listen", "0.0.0.0:7500", "--advertise", name, prefix=host.prefix)
    cluster.publish_file(f"{name}@v1", contents[name], name)
time.sleep(10)
statuses = [cluster.download_file(f"{name}@v1", contents[name]) for name in hosts]
cluster.kill_server(cluster.get_leader())
wait_until(cluster.get_leader, "new leader")
statuses += [cluster.download_file(f"{name}@v1", contents[name]) for name in hosts]
statuses += [cluster.run_json("replicate", f"{name}@v1", "--copies", 2)[0] for name in ("taken", "silent")]
if not any(statuses):
    hosts_path.write_text("".join(f"{host.address} {name}\n" for name, host in hosts.items()))
    wait_until(lambda: cluster.list_nodes("silent")[0]["address"] == f"{hosts['silent'].address}:7500", "new address")
exit_with_verdict(any(statuses), f"statuses {statuses} with healthy nodes")
