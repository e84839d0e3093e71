"""One damaged hash makes a whole intact segment unavailable if the node cannot write the repair.

Trigger: the disk of a node's data directory damages one byte of `1.trees`, and ext4 becomes read-only. The published
file is intact on another disk. The operator scrubs, and drains the node. CONTROL=1 leaves the file system writable.
Expected: the drain copies all bytes, or all but the groups beside that hash.
"""

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("failing", "target")
data, directory = generate_bytes(32 * MIB), cluster.directory / "failing"
cluster.publish_file("ocean@v1", data, "failing")
flip_byte(cluster.list_node_files("failing", "1.trees")[0], 40)
run_shell(f"sync -f {directory}")
if not IS_CONTROL:
    run_shell(f"mount -o remount,errors=remount-ro {directory}; mount -o remount,abort {directory}")
    assert "Read-only" in run_shell(f"touch {directory}/probe 2>&1 || true"), "the file system is writable"
cluster.run_json("scrub", "ocean@v1")
summary = cluster.run_json("drain", "failing")[1]
exit_with_verdict(summary["copied_bytes"] < len(data) - MIB, "the intact groups are not served")
