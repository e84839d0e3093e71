"""A holder whose heartbeats pass a long queue must keep its lease.

Trigger: other traffic keeps a queue of 12 s on the only holder's uplink, which drops no packet.
A worker is cut off from that holder.
Expected: the worker exits with 4, since heartbeats still arrive. CONTROL=1 has no queue.
"""

import json
import subprocess
import sys
import time

from harness.recorder import BRIDGE_ADDRESS, Cluster, Host, enter_namespaces, generate_bytes, run_shell
from harness.reports import describe_run
from harness.script import IS_CONTROL

LINK_BYTES_PER_S, QUEUE_DELAY_S, DATAGRAM_BYTES = 20_000, 0 if IS_CONTROL else 12, 1000


def fill_queue():
    """Send datagrams over the link to the bridge, until the queue has its delay."""
    backlog_bytes = json.loads(run_shell("tc -s -j qdisc show dev rack1"))[0]["backlog"]
    count = (QUEUE_DELAY_S * LINK_BYTES_PER_S - backlog_bytes) // DATAGRAM_BYTES
    program = (
        "import socket; sender = socket.socket(type=socket.SOCK_DGRAM)\n"
        f"for _ in range({count}): sender.sendto(bytes({DATAGRAM_BYTES}), ('{BRIDGE_ADDRESS}', 9))"
    )
    subprocess.run([*other_host.prefix, sys.executable, "-S", "-c", program], check=True)


enter_namespaces()
cluster, data, holder_host, other_host, worker_host = Cluster(), generate_bytes(100_000), Host(), Host(), Host()
run_shell(
    "ip link add name br1 type bridge; ip link set br1 arp off up; ip link add name rack0 type veth peer name rack1;"
    "ip link set rack0 master br0 up; ip link set rack1 master br1 up;"
    f"ip link set {holder_host.device} master br1; ip link set {other_host.device} master br1"
)
# An ARP request would wait in the queue too.
run_shell(f"ip neigh replace {BRIDGE_ADDRESS} lladdr 02:77:00:00:00:01 dev eth0 nud permanent", other_host.prefix)
cluster.add_holder("holder", prefix=holder_host.prefix)
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
worker_host.partition_from(holder_host)
run_shell(f"tc qdisc replace dev rack1 root tbf rate {LINK_BYTES_PER_S * 8}bit burst 4k limit 64m")
run = cluster.start_get("data@1", "output", data, "--stall-timeout=50s", prefix=worker_host.prefix)
while not run.get_summary():
    fill_queue()
    time.sleep(0.5)
print(describe_run(run, run.started_at))
sys.exit(int(run.get_summary()["state"] != "retry"))
