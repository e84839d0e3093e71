"""A node's whole copy does not count once the same node has a newer replica that consists of edge groups.

Trigger: both nodes have a copy, one published and one pinned. Each then publishes a strided replica with an edge in
every group. CONTROL=1 leaves those out.
Expected: the second `cep replicate --copies 2` transfers nothing.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("origin", "target", scheduler_count=1)
data, selection, replica = generate_bytes(4 * MIB), cluster.directory / "tile.csv", cluster.directory / "tile"
cluster.publish_file("ocean@v1", data, "origin")
cluster.run_json("replicate", "ocean@v1", "--copies", 2)
selection.write_text("offset,length\n" + "".join(f"{offset},100\n" for offset in range(0, len(data), 4096)))
for node in () if IS_CONTROL else ("origin", "target"):
    replica.with_suffix(f".{node}").write_bytes(data)
    cluster.publish_path("ocean@v1", replica.with_suffix(f".{node}"), node, "--as=a", "--selection", selection)
status, summary = cluster.run_json("replicate", "ocean@v1", "--copies", 2)
print({node: [path.name for path in cluster.list_node_files(node, "*.data")] for node in ("origin", "target")})
exit_with_verdict(status != 0 or summary["copied_bytes"] > 0, "intact copies were transferred again")
