"""A move that a restore has undone ends a replica that starts from an old disk before the intact majority.

Trigger: of five replicas, one has moved, and a restore has undone that. At a later restart of all, one replica has a disk
with the abandoned move, and the formerly moved one has the backup. Both start 3 s before the three intact replicas.
CONTROL=1 starts the intact replicas first.
Expected: replicas start in any order, and all catch up.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(5)
cluster.add_holder("holder")
cluster.create_backups("backup")
*intact, diverged, moved = cluster.schedulers
former_address = cluster.addresses[moved]
new_address = former_address.replace(":740", ":741")
cluster.kill_server(moved)
cluster.empty_directory(moved)
result = cluster.run_operator_command("replace-scheduler", f"{moved}={new_address}")
assert not result.returncode, result.stderr
cluster.change_address(moved, new_address)
cluster.start_server(moved)
cluster.wait_until_ready()
cluster.create_backups("abandoned")
cluster.change_address(moved, former_address)
cluster.restore_backups("backup")
cluster.publish_file("new@v1", generate_bytes(1000), "holder")

cluster.kill_schedulers()
cluster.restore_directory(diverged, "abandoned")
cluster.restore_directory(moved, "backup")
groups = [intact, [diverged, moved]]
for group in groups if IS_CONTROL else reversed(groups):
    for name in group:
        cluster.start_server(name)
    time.sleep(3)
time.sleep(15)
versions, status = cluster.list_versions(), cluster.processes[moved].poll()
print(cluster.read_log(moved, 1), cluster.get_replica_states(), sep="\n")
exit_with_verdict(status is not None or "new@v1" not in (versions or {}), f"exit status {status}, versions {versions}")
