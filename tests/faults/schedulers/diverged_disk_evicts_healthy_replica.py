"""One disk from before a restore ends a healthy replica with a move of the abandoned history.

Trigger: after a backup, scheduler-1 moves. All replicas are then restored from that backup at their former
addresses, and seal a version. Later scheduler-2 starts from a disk of the abandoned history.
CONTROL=1 leaves out the move.
Expected: scheduler-2 "moves its log and snapshot to diverged.RANDOM/, and catches up" (docs/recovery.md).
Failure: its `identity` spreads the abandoned move. scheduler-1 exits as replaced, at every start, and there
is no leader, also after scheduler-2 has been emptied.
"""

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
cluster.kill_server("scheduler-2")
cluster.restore_directory("scheduler-2", "abandoned")
wait_until(cluster.get_leader, "leader")
cluster.start_server("scheduler-2")
time.sleep(8)
status, versions = cluster.processes[name].poll(), cluster.list_versions()
print(cluster.get_replica_states(), cluster.read_log(name, 1))
if status is not None:
    cluster.kill_server("scheduler-2")
    cluster.empty_directory("scheduler-2")
    for stopped in ("scheduler-2", name):
        cluster.start_server(stopped)
    print("after emptying scheduler-2:", cluster.list_versions(), cluster.get_replica_states())
exit_with_verdict(status is not None or "new@v1" not in (versions or {}), f"{name}: status {status}, versions {versions}")
