"""Without its edge file, a strided replica serves none of its intact groups, although checks still count them.

Trigger: `N.edges` is deleted, and the original holder is lost. The selected bytes are whole groups of the published file.
Expected: they are delivered, as the dry run and the scrub say.
CONTROL=1 truncates the edge file instead.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "replica")
data, path, selection = generate_bytes(8 * MIB), cluster.directory / "a", cluster.directory / "tile.csv"
cluster.publish_file("ocean@v1", data, "holder")
path.write_bytes(data)
selection.write_text("1000,1000000,2000000,4")
cluster.publish_path("ocean@v1", path, "replica", "--selection", selection)
cluster.stop_node("holder")
for edge_path in cluster.list_node_files("replica", "*.edges"):
    edge_path.write_bytes(b"") if IS_CONTROL else edge_path.unlink()
print(cluster.run_command("scrub", "ocean@v1", check=False).stdout)
arguments = ["get", "ocean@v1", "a", "--range", "65536:524288"]
run_logged(cluster, *arguments, "--dry-run")
status = run_logged(cluster, *arguments, "-o", cluster.directory / "output", "--timeout", "60s").returncode
exit_with_verdict(status != 0, "intact and counted bytes are not served")
