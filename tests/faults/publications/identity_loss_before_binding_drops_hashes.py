"""A node that loses its identity before it has bound a seal drops the hashes of its only copy.

Trigger: the node returns with its data directory from just before the seal, in which `identity` is damaged.
CONTROL=1 leaves that file intact.
Expected: its drain copies the file, which is then readable without the node.
Failure: the drain exits with 0 and copies nothing.
"""

import shutil

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "target", scheduler_count=1)
data, path = generate_bytes(MIB), cluster.directory / "a"
node_directory, backup = cluster.directory / "holder", cluster.directory / "backup"
path.write_bytes(data)
cluster.publish_path("ocean@v1", path, "holder")
shutil.copytree(node_directory, backup)
cluster.run_command("seal", "ocean@v1")
cluster.stop_node("holder")
shutil.rmtree(node_directory)
if not IS_CONTROL:
    (backup / "identity").write_bytes(b"")
backup.rename(cluster.directory / "returned")
cluster.add_holder("returned")
assert run_logged(cluster, "drain", "returned").returncode == 0, "the drain has failed"
cluster.stop_node("returned")
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the drain has omitted the only copy")
