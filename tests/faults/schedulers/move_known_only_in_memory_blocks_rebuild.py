"""A move that only one replica's memory still has keeps three running replicas from electing a leader.

Trigger: a replica has moved, and its new machine is lost. The operator restores the backups from before the move, one
machine after another, with the former address in every configuration, and starts the moved replica empty at that address.
The first restored replica hears of the move from the second, before that is restored. CONTROL=1 stops both first.
Expected: a leader that serves the version of the backup.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
*restored, moved = cluster.schedulers
former_address = cluster.addresses[moved]
new_address = former_address.replace(":740", ":741")
cluster.kill_server(moved)
cluster.empty_directory(moved)
result = cluster.run_operator_command("replace-scheduler", f"{moved}={new_address}")
assert not result.returncode, result.stderr
cluster.change_address(moved, new_address)
cluster.start_server(moved)
cluster.wait_until_ready()

cluster.kill_server(moved)
cluster.empty_directory(moved)
cluster.change_address(moved, former_address)
if IS_CONTROL:
    cluster.kill_schedulers()
for name in restored:
    cluster.kill_server(name)
    cluster.restore_directory(name, "backup")
    cluster.start_server(name)
    time.sleep(3)
cluster.start_server(moved)
deadline = time.monotonic() + 40
while not cluster.get_leader() and time.monotonic() < deadline:
    time.sleep(1)
versions = cluster.list_versions()
for name in cluster.schedulers:
    print(name, cluster.processes[name].poll(), cluster.read_log(name, 3))
print(cluster.run_command("status", check=False).stdout[:700])
exit_with_verdict("base@v1" not in (versions or {}), f"versions {versions}")
