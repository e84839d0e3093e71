"""A node behind an address translation keeps the private address that its name had at its start.

Trigger: `--advertise NAME` first resolves to the host's own address, as with nss-myhostname during an outage of DNS.
CONTROL=1 starts with the translated address.
Expected: the node serves once the name resolves to the translated address.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

PUBLIC_ADDRESS = "10.99.0.2"

cluster = start_cluster()
host, data = Host(), generate_bytes(MIB)
hosts_path = cluster.directory / "hosts"
hosts_path.write_text(f"{PUBLIC_ADDRESS if IS_CONTROL else host.address} storage-1\n")
run_shell(f"mount --bind {hosts_path} /etc/hosts; ip route add {PUBLIC_ADDRESS} via {host.address}")
set_input_rules(host, "th dport 7500 ct status & dnat == 0 drop")
chain = f"type nat hook prerouting priority -100; ip daddr {PUBLIC_ADDRESS} dnat to {host.address};"
run_shell(f"nft 'table ip translation {{ chain prerouting {{ {chain} }}; }}'", host.prefix)
cluster.add_holder("holder", "--listen", "0.0.0.0:7500", "--advertise", "storage-1", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
hosts_path.write_text(f"{PUBLIC_ADDRESS} storage-1\n")
time.sleep(10)
wait_until(lambda: cluster.is_node_alive("holder"), "attachment")
print("address:", cluster.list_nodes("holder")[0]["address"])
status = cluster.download_file("ocean@v1", data)
exit_with_verdict(status != 0, f"status {status} of a download from a healthy node")
