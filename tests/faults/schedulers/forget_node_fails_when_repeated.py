"""`cep forget-node` is not idempotent across an election.

Trigger: the leader is killed after it has sent the entry to the followers, and before it replies.
Their fdatasync takes 0.5 s, only to widen that interval. CONTROL=1 does not kill the leader.
Expected: status 0, because the command has removed the node.
Failure: status 2, "node ... is not registered", although this very command has removed it.
"""

import subprocess
import time

from harness.recorder import enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("retired")
node_id, leader = cluster.get_node_id("retired"), cluster.get_leader()
followers = [name for name in cluster.schedulers if name != leader]
cluster.kill_server("retired")
options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=500000"]
tracer = subprocess.Popen(["strace", *options, *(f"--attach={cluster.processes[x].pid}" for x in followers)])
time.sleep(2)
command = cluster.start_command("forget-node", node_id)
time.sleep(0.3)
if not IS_CONTROL:
    cluster.kill_server(leader)
    cluster.start_server(leader)
tracer.terminate()
output = command.communicate(timeout=60)[0].strip()
exit_with_verdict(command.returncode != 0, f"status {command.returncode} {output!r}, nodes {cluster.get_status()['nodes']}")
