"""A node leaves a translated address that the leader still reaches, if its name resolves as at its start again.

Trigger: `--advertise NAME` resolves to the host's private address at the start, as with nss-myhostname during an outage
of DNS. The node then follows it to the translated address, and DNS fails again. CONTROL=1 has only the second outage.
VARIANT=stale: the name has another host's address at the start, then the node's own, then the stale one again.
Expected: it follows the name "unless the leader still reaches it at such an address", so downloads succeed.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

PUBLIC_ADDRESS = "10.99.0.2"

cluster = start_cluster()
host, data = Host(), generate_bytes(MIB)
if get_parameter("VARIANT", "") == "stale":
    working_address, wrong_address = host.address, Host().address
else:
    working_address, wrong_address = PUBLIC_ADDRESS, host.address
    run_shell(f"ip route add {PUBLIC_ADDRESS} via {host.address}")
    set_input_rules(host, "th dport 7500 ct status & dnat == 0 drop")
    chain = f"type nat hook prerouting priority -100; ip daddr {PUBLIC_ADDRESS} dnat to {host.address};"
    run_shell(f"nft 'table ip translation {{ chain prerouting {{ {chain} }}; }}'", host.prefix)
hosts_path = cluster.directory / "hosts"
hosts_path.write_text(f"{working_address if IS_CONTROL else wrong_address} storage-1\n")
run_shell(f"mount --bind {hosts_path} /etc/hosts")
cluster.add_holder("holder", "--listen", "0.0.0.0:7500", "--advertise", "storage-1", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
hosts_path.write_text(f"{working_address} storage-1\n")
wait_until(lambda: cluster.list_nodes("holder")[0]["address"] == f"{working_address}:7500", "working address")
assert cluster.download_file("ocean@v1", data) == 0, "the node does not serve at its working address"
hosts_path.write_text(f"{wrong_address} storage-1\n")
time.sleep(10)
print("address:", cluster.list_nodes("holder")[0]["address"])
status = cluster.download_file("ocean@v1", data)
exit_with_verdict(status != 0, f"status {status} of a download from a healthy node")
