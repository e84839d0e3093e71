"""After a restore, task IDs repeat, and a drain takes the results of earlier tasks for those of its own.

The schedulers are stopped, copied and started. During a drain, they are restored from that copy, and the drain is
run again. It exits with 0 and omits up to two batches. CONTROL=1 restarts the target node after the restore.
SCHEDULER_COUNT=3 shows the bug if the same replica wins both elections.
"""

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

cluster = start_cluster("old", scheduler_count=get_parameter("SCHEDULER_COUNT", 1))
contents = {f"ocean@v{index}": generate_bytes(4 * MIB, index) for index in range(12)}
paths = [cluster.publish_file(version, data, "old")[0] for version, data in contents.items()]
cluster.add_holder("target", "--download-limit", "1MB")
cluster.stop_schedulers()
cluster.back_up_schedulers("backup")
cluster.start_schedulers()


def wait_for_nodes():
    wait_until(lambda: all(map(cluster.is_node_alive, ("old", "target"))), "attachment of all nodes")
    print("terms:", [entry.get("term") for entry in cluster.get_status()["schedulers"]])


wait_for_nodes()
drain = cluster.start_command("drain", "old")
wait_until(lambda: cluster.list_node_files("target", "pinning.data"), "download")
drain.kill()
cluster.restore_schedulers("backup")
if IS_CONTROL:
    cluster.stop_node("target")
    cluster.start_node("target")
wait_for_nodes()
drain = cluster.start_command("drain", "old")
print(f"cep drain old: {drain.communicate(timeout=170)[0].splitlines()[-1:]}, status {drain.returncode}")
assert drain.returncode == 0, "the drain has failed"
omitted = sorted(set(contents) - {entry["name"] for entry in cluster.list_holdings("target")})
print("versions that the target lacks:", omitted)
cluster.stop_node("old")
for path in paths:
    path.unlink()
cluster.stop_node("target")
cluster.start_node("target")
has_loss = any(cluster.download_file(version, contents[version]) for version in omitted or contents)
exit_with_verdict(has_loss, "the drain exited with 0, and no other node has the bytes")
