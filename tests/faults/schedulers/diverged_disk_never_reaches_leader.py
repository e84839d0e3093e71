"""A diverged disk with an abandoned move never catches up.

Trigger: that of diverged_disk_evicts_healthy_replica.py,
while the replica of the abandoned move leads. With MODE=restart, all replicas restart instead.
CONTROL=1 leaves out the move.
Expected: scheduler-2 "moves its `log` and `snapshot` to `diverged.RANDOM/`, and catches up".
Failure: it probes scheduler-1 at the abandoned address, so it sees neither a leader nor a majority.
"""

import os
import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
name, former_address = "scheduler-1", cluster.addresses["scheduler-1"]
if not IS_CONTROL:
    cluster.kill_server(name)
    cluster.empty_directory(name)
    address = former_address.replace("7401", "7411")
    wait_until(lambda: not cluster.run_operator_command("replace-scheduler", f"{name}={address}").returncode, "move")
    cluster.change_address(name, address)
    cluster.start_server(name)
    cluster.wait_until_ready()
cluster.force_election()
cluster.create_backups("abandoned")
cluster.change_address(name, former_address)
cluster.restore_backups("backup")
cluster.wait_for_nodes("holder")
cluster.publish_file("new@v1", generate_bytes(1000, 1), "holder")
is_restart = os.environ.get("MODE") == "restart"
while not is_restart and cluster.get_leader() != name:
    cluster.force_election()
stopped = cluster.schedulers if is_restart else ["scheduler-2"]
for replica in stopped:
    cluster.kill_server(replica)
cluster.restore_directory("scheduler-2", "abandoned")
for replica in stopped:
    cluster.start_server(replica)
time.sleep(25)
print(cluster.read_log("scheduler-2", 3))
exit_with_verdict(not cluster.is_ready("scheduler-2"), f"states {cluster.get_replica_states()}")
