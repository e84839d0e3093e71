"""A node never records its published replicas again after a restore. CONTROL=1 takes the backup later."""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("first", "second", "spare")
data = generate_bytes(4 * MIB)
(first_path,) = cluster.publish_file("ocean@v1", data, "first")
if not IS_CONTROL:
    cluster.back_up_schedulers("backup")
result, second_path = cluster.publish_piece("ocean@v1", data, "second", 0, len(data))
assert result.returncode == 0, result.stderr
assert cluster.run_json("drain", "first")[0] == 0
cluster.stop_node("first")
first_path.unlink()
if IS_CONTROL:
    cluster.back_up_schedulers("backup")
cluster.restore_schedulers("backup")
for name in ("second", "spare"):  # docs/recovery.md: "Restart the nodes".
    cluster.stop_node(name)
    cluster.start_node(name)
print("status:", cluster.get_availability("ocean@v1"), "ls --node:", cluster.list_holdings("second"))
cluster.run_dry_run("ocean@v1")
first_status = cluster.download_file("ocean@v1", data)
drain_status, _ = cluster.run_json("drain", "second")
cluster.stop_node("second")
second_path.unlink()
second_status = cluster.download_file("ocean@v1", data)
exit_with_verdict(drain_status == 0 and second_status != 0, "the drain of the only holder exited with 0 and copied nothing")
