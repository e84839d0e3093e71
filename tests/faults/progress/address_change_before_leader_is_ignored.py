"""A node with `--advertise INTERFACE` never follows an address that changes while it waits for its first leader.

Trigger: the node starts while the schedulers are down, its address changes, and the schedulers start.
Expected: the node advertises the new address.
Failure: it takes the former one for a translated address, is alive in the status, and `cep get` exits with 3.
CONTROL=1 changes the address after the node has attached.
"""

import time

from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
host, data = Host(), generate_bytes(MIB)
script = f"ip addr del {host.address}/16 dev eth0; ip addr add 10.88.7.1/16 dev eth0"
cluster.add_holder("holder", "--advertise", "eth0", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
cluster.kill_server("holder")
cluster.stop_schedulers()
cluster.start_server("holder")
time.sleep(3)
if not IS_CONTROL:
    run_shell(script, host.prefix)
cluster.start_schedulers()
wait_until(lambda: cluster.is_node_alive("holder"), "attachment")
if IS_CONTROL:
    run_shell(script, host.prefix)
time.sleep(30)
print("address:", cluster.list_nodes("holder")[0]["address"])
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "a healthy node serves no reader")
