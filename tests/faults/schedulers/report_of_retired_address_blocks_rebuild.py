"""A move that a stopped machine has reported stays in one replica's memory, so three restored replicas elect no leader.

Trigger: a replica has moved. The operator restores the backups from before the move, with the former address in every
configuration. The first restored replica starts 3 s before the moved one is stopped. CONTROL=1 stops all first.
The moved replica then starts empty at its former address.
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
first, last, moved = cluster.schedulers
former_address = cluster.addresses[moved]
new_address = former_address.replace(":740", ":741")
cluster.kill_server(moved)
cluster.empty_directory(moved)
result = cluster.run_operator_command("replace-scheduler", f"{moved}={new_address}")
assert not result.returncode, result.stderr
cluster.change_address(moved, new_address)
cluster.start_server(moved)
cluster.wait_until_ready()

for name in cluster.schedulers if IS_CONTROL else (first, last):
    cluster.kill_server(name)
cluster.change_address(moved, former_address)
for name in (first, moved, last):
    cluster.kill_server(name)
    cluster.restore_directory(name, "backup")
    if name == moved:
        cluster.empty_directory(name)
    if name != moved:
        cluster.start_server(name)
        time.sleep(3)
cluster.start_server(moved)
deadline = time.monotonic() + 30
while not cluster.get_leader() and time.monotonic() < deadline:
    time.sleep(1)
versions = cluster.list_versions()
for name in cluster.schedulers:
    print(name, cluster.processes[name].poll(), cluster.read_log(name, 2))
print(cluster.run_command("status", check=False).stdout[:700])
exit_with_verdict("base@v1" not in (versions or {}), f"versions {versions}")
