"""A node's holdings of a lost version count as copies of the new version with the same ID.

Trigger: the schedulers lose a seal while its holder is stopped. Other content takes its ID on another
node. The holder returns, and the only holder of `ocean@v1` dies. In the control, the IDs differ.
Expected: the status shows one copy, and then none. `--dry-run` exits with 3.
Failure: the status shows two copies, and then one. `--dry-run` exits with 0, and `cep get` with 3.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source")
path = cluster.directory / "a"
path.write_bytes(generate_bytes(MIB, 1))
# If the backup has the version while it is open, both seals give it the same ID.
if not IS_CONTROL:
    cluster.publish_path("ocean@v1", path, "source")
time.sleep(1)
cluster.back_up_schedulers("older")
# A node that the backup lacks attaches before its first poll, which makes the order deterministic.
cluster.add_nodes("previous")
# These log entries keep the IDs of the control apart, even if they are log indexes.
for _ in range(20):
    cluster.run_command("drain", "source", "--cancel")
for node in ("source", "previous"):
    cluster.publish_path("ocean@v1", path, node)
cluster.run_command("seal", "ocean@v1")
[lost_directory] = (cluster.directory / "previous" / "versions").iterdir()
cluster.stop_node("previous")
cluster.restore_schedulers("older")
wait_until(lambda: cluster.is_node_alive("source"), "attachment")
path.write_bytes(generate_bytes(MIB))
cluster.publish_path("ocean@v1", path, "source")
cluster.run_command("seal", "ocean@v1")
has_collided = (cluster.directory / "source" / "versions" / lost_directory.name).exists()
assert IS_CONTROL or has_collided, "the IDs have not collided"
cluster.start_node("previous")
time.sleep(5)
print("availability:", cluster.get_availability("ocean@v1"))
cluster.stop_node("source")
print("availability:", cluster.get_availability("ocean@v1"))
dry_run_status = cluster.run_dry_run("ocean@v1")
exit_with_verdict(dry_run_status != 3, f"--dry-run status {dry_run_status} without any live holder")
