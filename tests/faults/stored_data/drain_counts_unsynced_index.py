"""A drain counts a copy whose index is only in the page cache.

Trigger: a node's data directory is restored with `cp -a`, and the node starts. The other holder is drained with status
0 and stopped. Then the restored node loses power. CONTROL=1 runs `sync` after the restore.
Expected: the version is readable after the restart.
"""

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("retired", "restored")
data, directory, backup = generate_bytes(4 * MIB), cluster.directory / "restored", cluster.directory / "backup"
if get_parameter("PINNED", 0):
    cluster.publish_file("ocean@v1", data, "retired")
    cluster.run_command("replicate", "ocean@v1", "--copies", 2)
else:
    cluster.publish_file("ocean@v1", data, "retired", "restored")
cluster.stop_node("restored")
run_shell(f"cp -a {directory} {backup}; rm -r {directory}/*; sync -f {directory}; cp -a {backup}/. {directory}")
if IS_CONTROL:
    run_shell(f"sync -f {directory}")
cluster.start_node("restored")
assert cluster.run_json("drain", "retired")[0] == 0, "the drain has failed"
cluster.kill_server("retired")
cluster.cut_power(["restored"], lambda: None, 0)
cluster.stop_node("restored")
print({path.name: path.stat().st_size for path in directory.rglob("*") if path.is_file()})
cluster.start_node("restored")
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the copy that the drain has counted is gone")
