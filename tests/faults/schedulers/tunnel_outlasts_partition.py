"""A node keeps its tunnel after a partition has ended, so a later pause of one follower makes it unreachable.

Trigger: the node starts while it is cut off from the leader. 15 s after that partition, each follower pauses
in turn during a seal. CONTROL=1 leaves out the partition. IS_PERMANENT=1 does not end it.
Expected: the node stays alive, and each seal exits with 0.
Failure: the tunnel's timeout of 8 s exceeds the lease of 6 s.
"""

import signal
import time

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, host = SchedulerCluster(has_hosts=True), Host()
leader = cluster.get_leader()
if not IS_CONTROL:
    set_input_rules(cluster.hosts[leader], f"ip saddr {host.address} drop")
cluster.add_holder("holder", prefix=host.prefix)
if not get_parameter("IS_PERMANENT", 0):
    set_input_rules(cluster.hosts[leader])
time.sleep(15)
statuses = []
for index, follower in enumerate(name for name in cluster.schedulers if name != leader):
    cluster.publish_file(f"new@v{index}", generate_bytes(1000), "holder", is_sealed=False)
    cluster.send_signals([follower], signal.SIGSTOP)
    started_at = time.monotonic()
    result = cluster.run_command("seal", f"new@v{index}", check=False)
    print(f"{follower} paused: status {result.returncode} after {time.monotonic() - started_at:.1f} s", result.stderr.strip())
    statuses.append(result.returncode)
    cluster.send_signals([follower], signal.SIGCONT)
    time.sleep(5)
expiry_count = cluster.read_log(leader, 1000).count("has expired")
exit_with_verdict(any(statuses) or expiry_count > 0, f"seal statuses {statuses}, {expiry_count} expired leases")
