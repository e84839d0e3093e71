"""The leader is deposed when its connections to the followers are stuck, although new ones would work.

Trigger: every established connection from the leader to a follower starts to lose all packets, as after a firewall has
lost its state or one of several routes has failed. This happens ROUND_COUNT times. CONTROL=1 drops nothing.
Expected: the leader and its term stay.
Failure: openraft sends a heartbeat only after the previous one has returned, and that waits for 3 s.
"""

import subprocess
import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster = SchedulerCluster(has_hosts=True)
time.sleep(2)
leader = cluster.get_leader()
leader_host, term = cluster.hosts[leader], cluster.get_replica_states()[leader][1]
for _ in range(get_parameter("ROUND_COUNT", 3)):
    command = [*leader_host.prefix, "ss", "-Htn", "state", "established", "( dport >= 7400 and dport <= 7402 )"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    ports = ", ".join(line.split()[2].rpartition(":")[2] for line in lines)
    assert ports, "the leader has no connection"
    for name, host in cluster.hosts.items():
        if name != leader and not IS_CONTROL:
            set_input_rules(host, f"ip saddr {leader_host.address} tcp sport {{ {ports} }} drop")
    time.sleep(5)
states = cluster.get_replica_states()
exit_with_verdict(states[leader][:2] != ("leader", term), f"{leader} had term {term}; states {states}")
