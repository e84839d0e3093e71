"""A scrub or a replication exits with 3 for a holder whose lease has expired only at the leader.

Trigger: the only holder reaches only the followers, which cannot connect to the leader and so offer no tunnel.
Expected: both commands exit with 4, since the followers renew the lease. Once the holder is killed, both exit with 3.
CONTROL=1 permits the tunnel, and expects status 0 at first.
"""

import subprocess
import time

from harness.packets import drop_packets
from harness.recorder import BINARY, BRIDGE_ADDRESS, Host, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster, holder_host, other_host = start_cluster(), Host(), Host()
cluster.add_holder("holder", prefix=holder_host.prefix)
cluster.add_holder("target", prefix=other_host.prefix)
cluster.publish_file("ocean@v1", generate_bytes(100_000), "holder")
leader_port = 7400 + cluster.schedulers.index(cluster.get_leader())
drop_packets(holder_host.prefix, f"ip saddr {BRIDGE_ADDRESS} tcp sport {leader_port}")
if not IS_CONTROL:
    drop_packets([], f"iif lo tcp dport {leader_port}")


def run_commands():
    prefix = [*other_host.prefix, BINARY, "--config", cluster.config]
    commands = [["scrub", "ocean@v1"], ["replicate", "ocean@v1", "--copies=2"]]
    processes = [subprocess.Popen([*prefix, *command]) for command in commands]
    return [process.wait(timeout=120) for process in processes]


time.sleep(22)
statuses = run_commands()
if not IS_CONTROL:
    cluster.kill_server("holder")
    statuses += run_commands()
exit_with_verdict(statuses != ([0, 0] if IS_CONTROL else [4, 4, 3, 3]), f"the statuses are {statuses}")
