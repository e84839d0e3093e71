"""After a damaged `identity`, a node with the only parts of an open version drains with status 0.

Trigger: a node publishes into an open version, and restarts with a damaged `identity`. The control keeps that file.
Expected: "A node with parts of an open version is refused".
Failure: status 0, and nothing is copied. The catalog knows the parts under the former ID, and the node reports only
directories with pinned copies.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "spare")
path = cluster.directory / "a"
path.write_bytes(generate_bytes(MIB))
cluster.publish_path("ocean@v1", path, "holder")
cluster.stop_node("holder")
if not IS_CONTROL:
    flip_byte(cluster.directory / "holder" / "identity", 10)
cluster.start_node("holder")
status = run_logged(cluster, "drain", cluster.get_node_id("holder")).returncode
exit_with_verdict(status == 0, "the node with the only acknowledged parts is declared removable")
