"""A node whose `identity` file is damaged drains nothing, and the drain exits with 0.

Trigger: one byte of `identity` changes while the only holder of a version is stopped. The node starts
with a new ID, and announces its published files as before. The operator forgets the
dead ID, and later drains the node.
Expected: after `cep drain` exits with 0, the version is readable without the node. While `cep status`
and `get --dry-run` count a copy, `cep get` succeeds.
Failure: `ls --node` is empty, the drain exits with 0 after copying 0 bytes, and the version is lost
with the node. After `forget-node`, status and `--dry-run` count a copy, but `cep get` exits with 3.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "source")
old_id = cluster.get_node_id("source")
cluster.stop_node("source")
if not IS_CONTROL:
    flip_byte(cluster.directory / "source" / "identity", 10)
cluster.start_with_damaged_identity("source")
node_id = cluster.get_node_id("source")
if node_id != old_id:
    cluster.run_command("forget-node", old_id)
print("availability:", cluster.get_availability("ocean@v1"), "ls --node:", cluster.list_holdings(node_id))
dry_run_status = cluster.run_dry_run("ocean@v1")
get_status = cluster.download_file("ocean@v1", data)
drain_status, _ = cluster.run_json("drain", "source")
cluster.stop_node("source")
is_lost = drain_status == 0 and cluster.download_file("ocean@v1", data) != 0
exit_with_verdict(
    is_lost or dry_run_status != get_status,
    f"lost after a successful drain: {is_lost}; --dry-run status {dry_run_status}, get status {get_status}",
)
