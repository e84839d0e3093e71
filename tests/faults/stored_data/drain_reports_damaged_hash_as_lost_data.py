"""A drain reports intact bytes as lost, because nothing makes the draining node rebuild a damaged hash.

Trigger: the last byte of the only holder's `1.trees` is damaged, and that node is drained. VARIANT=replica publishes a
partial replica instead. CONTROL=1 runs `cep scrub` first.
Expected: "Stored hashes are damaged: the node rebuilds them from the data", so the command exits with 0.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("retired", "target", scheduler_count=1)
data = generate_bytes(32 * MIB)
cluster.publish_file("ocean@v1", data, "retired")
[trees_path] = cluster.list_node_files("retired", "1.trees")
flip_byte(trees_path, trees_path.stat().st_size - 1)
if IS_CONTROL:
    cluster.run_json("scrub", "ocean@v1")
if get_parameter("VARIANT", "") == "replica":
    result = cluster.publish_piece("ocean@v1", data, "target", 0, MIB)[0]
    exit_with_verdict(result.returncode != 0, result.stderr)
statuses = [cluster.run_json("drain", "retired")[0] for _ in range(2)]
exit_with_verdict(any(statuses), "the drain reports intact bytes as lost")
