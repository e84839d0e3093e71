"""`cep recover` is refused because of an earlier override whose replica has long been replaced.

Trigger: scheduler-2 is lost, `cep recover --without scheduler-2` succeeds, and scheduler-2 is
replaced, so that all three are healthy. Later scheduler-1 is lost and scheduler-2 restarts.
CONTROL=1 leaves out the first override.
Expected: `cep recover --without scheduler-1` exits with 0, and the two intact replicas elect a leader.
Failure: status 2, "only 1 of 3 replicas would remain", and the cluster stays without a leader.
"""

import time

from harness.recorder import enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()


def recover_without(lost_name, restarted_name):
    cluster.kill_server(lost_name)
    cluster.kill_server(restarted_name)
    cluster.start_server(restarted_name)
    time.sleep(3)
    assert not cluster.is_ready(restarted_name), f"{restarted_name} does not wait for {lost_name}"
    return cluster.run_operator_command("recover", "--without", lost_name, "--accept-data-loss")


if not IS_CONTROL:
    result = recover_without("scheduler-2", "scheduler-1")
    assert result.returncode == 0, result.stderr
    cluster.wait_until_ready(["scheduler-0", "scheduler-1"])
    cluster.empty_directory("scheduler-2")
    cluster.start_server("scheduler-2")
    cluster.wait_until_ready()
    time.sleep(2)
result = recover_without("scheduler-1", "scheduler-2")
has_leader = cluster.list_versions() is not None
message = f"recover status {result.returncode} {result.stderr.strip()!r}, {cluster.get_replica_states()}"
exit_with_verdict(result.returncode != 0 or not has_leader, message)
