"""A running node whose host gets another IP address reconnects, but advertises the former one forever.

CONTROL=1 restarts the node after the change.
"""

import time

from harness.recorder import MIB, Host, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("first")
host = Host()
cluster.add_holder("second", prefix=host.prefix)
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "first", "second")
run_shell(f"ip addr del {host.address}/16 dev eth0; ip addr add 10.88.7.7/16 dev eth0", host.prefix)
if IS_CONTROL:
    cluster.stop_node("second")
    cluster.start_node("second")
time.sleep(30)
print([{key: node[key] for key in ("name", "address", "is_alive")} for node in cluster.list_nodes("second")])
drain_status, _ = cluster.run_json("drain", "first")
cluster.stop_node("first")
print(cluster.get_availability("ocean@v1"))
cluster.run_dry_run("ocean@v1")
get_status = cluster.download_file("ocean@v1", data)
exit_with_verdict(get_status != 0 and cluster.is_node_alive("second"), "a live, reachable node serves no reader")
