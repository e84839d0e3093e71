"""A node with `--advertise INTERFACE` keeps a fallback address after its own one has returned.

Trigger: the interface has an IPv4 and an IPv6 address, and lacks the IPv4 one for 6 s, as after a late DHCP renewal.
The readers have only IPv4.
Expected: the node serves again once the address is back.
Failure: it advertises the IPv6 address until its restart, is alive in the status, and `cep get` exits with 3.
CONTROL=1 keeps the address.
"""

import time

from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
host, data = Host(), generate_bytes(MIB)
# The schedulers are reached through eth0, and the data network is ib0.
run_shell(f"ip link add name data0 type veth peer name ib0 netns {host.process.pid}")
run_shell("ip addr add 10.99.0.1/16 dev data0; ip link set data0 up")
run_shell("ip addr add 10.99.0.2/16 dev ib0; ip addr add fd00:99::2/64 dev ib0 nodad; ip link set ib0 up", host.prefix)
cluster.add_holder("holder", "--advertise", "ib0", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
assert cluster.download_file("ocean@v1", data) == 0, "the first download has failed"
if not IS_CONTROL:
    run_shell("ip addr del 10.99.0.2/16 dev ib0; sleep 6; ip addr add 10.99.0.2/16 dev ib0", host.prefix)
time.sleep(20)
wait_until(lambda: cluster.is_node_alive("holder"), "attachment")
print("address:", cluster.list_nodes("holder")[0]["address"])
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "a healthy node serves no reader")
