"""A node must return to a translated address that only its readers reach.

Trigger: the schedulers are behind the node's NAT, which has no hairpinning. `--advertise NAME` resolves to the translated
address, then to the host's own, as during an outage of DNS, and then as at the start. The node and the leader observe the
same as in `stale_name_returns.py`, which expects the opposite.
Expected: a reader outside the NAT downloads once the name has recovered.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_for_runs, wait_until
from harness.script import exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
host, gateway, reader, data = Host(), Host(), Host(), generate_bytes(MIB)
# Only the reader's packets are translated. Those of the leader reach the gateway, which refuses them.
run_shell(f"ip route add {gateway.address} via {host.address}", reader.prefix)
set_input_rules(host, f"ip saddr {reader.address} th dport 7500 ct status & dnat == 0 drop")
chain = f"type nat hook prerouting priority -100; ip daddr {gateway.address} dnat to {host.address};"
run_shell(f"nft 'table ip translation {{ chain prerouting {{ {chain} }}; }}'", host.prefix)
hosts_path = cluster.directory / "hosts"
hosts_path.write_text(f"{gateway.address} storage-1\n")
run_shell(f"mount --bind {hosts_path} /etc/hosts")
cluster.add_holder("holder", "--listen", "0.0.0.0:7500", "--advertise", "storage-1", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
hosts_path.write_text(f"{host.address} storage-1\n")
wait_until(lambda: cluster.list_nodes("holder")[0]["address"] == f"{host.address}:7500", "private address")
hosts_path.write_text(f"{gateway.address} storage-1\n")
time.sleep(10)
print("address:", cluster.list_nodes("holder")[0]["address"])
run = cluster.start_get("ocean@v1", "output", data, prefix=reader.prefix)
wait_for_runs([run], 60)
exit_with_verdict(not run.verify_output(), f"the download has ended as {run.get_summary().get('state')}")
