"""`cep replace-scheduler` neither waits for an election nor exits with 4 without a leader.

Trigger: the leader is stopped, and the next command replaces it, as docs/recovery.md describes.
CONTROL=1 waits for the election first.
Expected: status 0 once the other two replicas have elected a leader, about 1 s later.
Failure: status 1 at once, "no reachable scheduler is the leader of a quorum".
"""

from harness.recorder import BRIDGE_ADDRESS, enter_namespaces, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
leader = cluster.get_leader()
cluster.kill_server(leader)
if IS_CONTROL:
    wait_until(cluster.get_leader, "new leader")
result = cluster.run_operator_command("replace-scheduler", f"{leader}={BRIDGE_ADDRESS}:7500")
exit_with_verdict(result.returncode != 0, f"status {result.returncode} {result.stderr.strip()!r}")
