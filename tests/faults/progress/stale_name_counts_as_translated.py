"""A node whose `--advertise` name has a stale address at its start never resolves the name again.

Trigger: the host reboots with a new address, and DNS is updated 3 s after the node has started.
Expected: the node serves once the name is right. Failure: it is alive, and `cep get` exits with 3.
CONTROL=1 updates the name before the start.
"""

import time

from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

NEW_ADDRESS = "10.88.7.1"

cluster = start_cluster()
host, data = Host(), generate_bytes(MIB)
hosts_path = cluster.directory / "hosts"
hosts_path.write_text(f"{host.address} storage-1\n")
run_shell(f"mount --bind {hosts_path} /etc/hosts")
cluster.add_holder("holder", "--advertise", "storage-1", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
cluster.kill_server("holder")
run_shell(f"ip addr del {host.address}/16 dev eth0; ip addr add {NEW_ADDRESS}/16 dev eth0", host.prefix)
if IS_CONTROL:
    hosts_path.write_text(f"{NEW_ADDRESS} storage-1\n")
cluster.start_server("holder")
time.sleep(3)
hosts_path.write_text(f"{NEW_ADDRESS} storage-1\n")
time.sleep(10)
wait_until(lambda: cluster.is_node_alive("holder"), "attachment")
print("address:", cluster.list_nodes("holder")[0]["address"])
status = cluster.download_file("ocean@v1", data)
exit_with_verdict(status != 0, f"status {status} of a download from a healthy node")
