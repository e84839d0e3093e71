"""A node's holdings of a lost version count as copies of the new version with the same ID.

Trigger: the schedulers lose `lost@v1` while its holder is stopped. `ocean@v1` takes its ID on another
node. The holder returns, and the only holder of `ocean@v1` dies. In the control, the IDs differ.
Expected: the status shows one copy, and then none. `--dry-run` exits with 3.
Failure: the status shows two copies, and then one. `--dry-run` exits with 0, and `cep get` with 3.
"""

import time

from replication_harness import IS_CONTROL, MIB, exit_with_verdict, generate_bytes, start_cluster, wait_until

ENTRIES_PER_VERSION = 4
cluster = start_cluster("source")
time.sleep(1)
cluster.back_up_schedulers("older")
# A node that the backup lacks attaches before its first poll, which makes the order deterministic.
cluster.add_nodes("previous")
# A version's ID is its log index. These entries leave room for those of the later election.
for _ in range(20):
    cluster.run_command("drain", "source", "--cancel")
cluster.publish_file("lost@v1", generate_bytes(MIB, 1), "previous")
[lost_directory] = (cluster.directory / "previous" / "versions").iterdir()
assert int(lost_directory.name) < 1000, "a version ID is no longer its log index, so this script needs a replacement"
cluster.stop_node("previous")
cluster.restore_schedulers("older")
wait_until(lambda: cluster.is_node_alive("source"), "attachment")
cluster.publish_file("probe@v1", b"probe", "source")
[probe_directory] = (cluster.directory / "source" / "versions").iterdir()
for _ in range(int(lost_directory.name) - int(probe_directory.name) - ENTRIES_PER_VERSION + IS_CONTROL):
    cluster.run_command("drain", "source", "--cancel")
data = generate_bytes(MIB)
cluster.publish_file("ocean@v1", data, "source")
assert probe_directory.with_name(lost_directory.name).exists() != IS_CONTROL, "the IDs have not collided"
cluster.start_node("previous")
time.sleep(5)
print("availability:", cluster.get_availability("ocean@v1"))
cluster.stop_node("source")
print("availability:", cluster.get_availability("ocean@v1"))
dry_run_status = cluster.run_dry_run("ocean@v1")
exit_with_verdict(dry_run_status != 3, f"--dry-run status {dry_run_status} without any live holder")
